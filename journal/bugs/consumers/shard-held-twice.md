# Two instances read one shard

**Found by** an independent model-run test of shards, partitions and filters. After a change of leader, a key ended on an old record. A paused
instance exited with a false `BELOW_FLOOR`.

**Cause.** A new leader assigned free shards after 2 s of a lease of 6 s. A deposed leader still renewed leases, an instance reported the shards of
an expired lease as held, and it opened shards without checking the lease again.

**Fix.** A renewal passes a read barrier. For 6 s after its election, a leader assigns only shards that were reported to it. An instance checks its
lease before each opening, batch and projected record, and answers `BELOW_FLOOR` by opening its shards again. The first attempt took the election
time from the consensus clock, which stops while a log sleeps. The cost: after an election, the shards of a lost instance wait 6 s instead of 2 s, as
do all after an outage above 6 s, and renewals keep a log awake.

The second attempt let each leader do the waiting, so no shard was assigned while elections came every 6 s, and `ArchiveFaultsIT` failed. A
leader now reserves such a shard for one instance, which keeps its first deadline under later leaders. A client of 0.3.0 cannot keep a
deadline, so it still waits for a leader that lasts 6 s. A key shard of that log which nobody has opened needs no wait;
without that rule, `ProcessFaultsIT` once saw no cut.

**Test.** `ShardTest.movesTheShardsOfADeadInstanceWhileEachLeaderLastsLessThanALease`, `ShardTest.waitsForTheLeaseOfAnInstanceThatIsCutOffWithTheLeader`, `ShardCoordinatorTest`.

**Two regressions of the shorter wait,** found by an independent model-run test; in each a key ended on an old record. An instance kept a reservation's deadline although it had
missed a whole term, whose leader had renewed the other lease. It now keeps one only across consecutive terms (`ShardReservationsTest`). And a shard counted as unopened after an
operator's checkpoint or a new registration, of which a cut-off instance knows nothing. Now only a shard that was never opened skips the wait (`ShardCommandsTest`).

**`ArchiveFaultsIT` failed again with no cut.** Its first fault came 2.1 s after the registration, just before the end of the 2 s for which a new group waits. Faults then came every few
seconds, and two of four shards were never opened, so they held the floor. That wait protects holders, and a shard that was never opened under a settled leader has none. Such
shards are now assigned after 0.3 s. The test is unchanged.

**HTTP instances** now keep the remaining delay in their state. Only the time within requests shortens it. They drop it 4 s after their last renewal, by the nodes' wall clocks, since a leader forgets an instance after 6 s
(`ShardReservationsTest`, `FiltersAndShardsTest.resumedInstanceGetsAnOpenedShardWhileEachLeaderLastsLessThanALease`).

**Open.** A busy HTTP instance spends only milliseconds within its requests. With an election every 4 s, it had not got a dead instance's shards after 40 s (`ShardTest`, expected to fail).
Counting the time between requests would let a node's wrong clock end another instance's lease early.
