# A codec failure dropped a batch

**Found by** an independent model-run test of the clients.

**How it showed.** With an unusable `java.io.tmpdir`, the futures of compressed records never completed.

**Cause.** The batch had left the buffer and was not yet in the window when compression threw.

**Fix.** It enters the window first, and the error fails the session with `INVALID_ARGUMENT`.

**Test.** The script that showed it. The build has no test, because a native library fails to load only in a new JVM.
