# A librdkafka member committed a deleted log's offset in its successor

**Found by** an independent model-run test of the Kafka clients. Release 0.3.0 has it too.

**How it showed.** A member without a rebalance callback held 50 records and was paused. The log was created again with `--first-offset 0`. The member joined in the background and committed 50, and a trim deleted 50 unread records.

**Cause.** Such a member was distrusted only after a rewind or a restore.

**Fix.** A member inherits the leases of its predecessor on the same connection. If one is of another log of that name, which ended above the new log's first offset, its commits above the checkpoint get error 44.
That ends when it restarts, or for librdkafka after its `max.poll.interval.ms`.

**Cost.** None if a log is created with the default first offset. After `log restore` under a deleted name, such a member must restart too.

**Open** on a new connection or coordinator, and if the old log grew past the new first offset only after the last heartbeat. Suspending every Kafka read of such a log, as after a restore, was rejected and not built:
`--first-offset 0` is the upgrade step for programs that expect offset 0, and they would all need an operator.

**Test.** `RewoundMemberTest.refusesAnOffsetOfADeletedLogInASuccessorThatReusesIt`, which failed before, and the tester's script with librdkafka.
