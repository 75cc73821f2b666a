# After a rebalance, a librdkafka member undid a rewind

**Found by** an independent model-run test of the Kafka clients. It is a gap in [an earlier fix](background-join-undoes-rewind.md).

**How it showed.** A second instance joined while the application processed offsets 0 to 99. It committed 100, and got 0 to 59 again. An operator rewound to 0, the commit of 60 was accepted, and a trim deleted records that were never replayed.

**Cause.** An offset below the last commit counted as proof that the application had started over. But a rebalance restarts the fetches at the checkpoint, so such offsets can precede the rewind.

**Fix.** `MinimumPositions` compares with the last commit before the rebalance, until the member commits a lower offset, or one beyond the log's end after that rebalance.

**Cost.** If a rebalance is followed by a rewind before new records arrive, a member may need the other kinds of evidence, or `consumer resume`.

**Open** if the application itself seeks back, and an operator rewinds before it commits. The coordinator sees the same requests as in a replay. Dropping this evidence would refuse the commits of every
librdkafka and aiokafka member after each rewind, until it has caught up, so it was kept.

**Test.** `RewoundMemberTest.takesNoOffsetThatARebalanceRepeatsAsEvidence`, which failed before. The tester's script with librdkafka passes, as does its control.
