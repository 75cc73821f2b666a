# A `local` follower stayed on an isolated replica

**Found by** an independent model-run test of the clients.

**How it showed.** It received no record and no error for the whole partition.

**Cause.** A replica without a leader keeps its local subscriptions, which is right only if no other replica has a leader.

**Fix.** After 2 s without a record the reader asks for a barrier, replica by replica. If none passes, it reads locally again.

**Test.** `AsyncSubscriptionTest.idleLocalFollowerLooksForAReplicaWithAMajorityButNeedsNone`.
