# A leader that only clients could not reach kept leading

Found by an independent model-run check of the promises under partitions. With the leader cut off from the clients only,
nothing was acknowledged for as long as that lasted.

**Cause.** Only followers could start an election, and they still heard the leader.

**Fix.** A client that probes the followers names the leader that it cannot reach. After 2 s of such reports without a
new record, a follower asks for the leadership (`UnreachableLeaderService`). Kafka clients and clients of the earlier
release send no such report, and a leader that serves some producers stays.

**Cost.** An unreachable producer can move the leadership of an otherwise idle log.

**Test.** `ReachableMajorityTest.movesLeadershipWhenClientsReachOnlyFollowers`.
