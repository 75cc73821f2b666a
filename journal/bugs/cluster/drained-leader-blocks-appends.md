# A drained leader restarted its handover without end

Found by an independent model-run test of the core. The only eligible successor had a stalled disk, and every append failed
with `NO_QUORUM` for as long as it stalled.

**Cause.** The drained node asked for a transfer at every scan, each request renewed the timeout, and appends wait during a
transfer.

**Fix.** A repeated request keeps the timeout. A drained node pauses after a failed transfer, and a target is not chosen again
until it has flushed the entries for which the transfer waited.

**Test.** `ControllerTest.drainedLeaderKeepsAppendingWhileItsOnlySuccessorHasAStalledDisk`.
