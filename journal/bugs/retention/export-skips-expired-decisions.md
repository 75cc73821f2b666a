# An export could skip decisions that expired meanwhile

**Found by** a model-run reading of the code, and shown by an independent model-run test of the tools.

**How it showed.** `retention export` exited with 0, and wrote a chain with a hole.

**Cause.** A page begins at the oldest decision that is left, and the client did not compare that with the id that it had asked for.

**Fix.** Only the first page may begin later. Otherwise the read fails with `LIMIT_EXCEEDED`, in Java, on the command line and over HTTP.

**Test.** `DecisionPagesTest`.
