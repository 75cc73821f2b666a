# Any exception in one replica halted the node

Found by an independent model-run test, as the last step of three other bugs.

**Cause.** `ReplicaIncarnation` passed every exception to the handler of fatal errors.

**Fix.** Only an `IllegalStateException`, which is what a violated invariant throws, a failed write and an `Error` halt the node. After any
other exception the replica sends nothing more and recovers from its files. The simulator still fails on each.

**Test.** `ReplicaExceptionTest`.
