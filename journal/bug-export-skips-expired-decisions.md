# An export could skip decisions that expired meanwhile

**Found by** a model-run reading of the code; not shown on real processes.

**How it showed.** `retention export` would exit with 0, and write a chain with a hole.

**Cause.** A page begins at the oldest decision that is left, and the client did not compare that with the id that it had asked for.

**Fix.** Only the first page may begin later. Otherwise the read fails with `LIMIT_EXCEEDED`, in Java, on the command line and over HTTP.

**Test.** `DecisionPagesTest`.
