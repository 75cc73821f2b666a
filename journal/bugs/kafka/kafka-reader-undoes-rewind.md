# Kafka readers undid an operator's rewind

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A reader with `assign` undid a rewind after a reconnection, a cooperative librdkafka member by joining again, and a
member that joined during a reset by its first commit. A backward commit fenced its successor. A reader was fenced for good by its
own timed-out registration, and a replaced one was unfenced by repeating the checkpoint.

**Cause.** The fence of `assign` readers lived only in their connection. `MEMBER_ID_REQUIRED` was never sent. A reset dropped the
leases for which a join was waiting. A backward commit was a rewind without an epoch.

**Fix.** The log records that an operator's move awaits a reader, until a reader reads the committed offset. `ReopenConsumer`
moves a checkpoint only under its epoch. Tools are recognized, and their commits are operator's commands. A new member that claims
partitions gets `MEMBER_ID_REQUIRED`, a join that crossed a reset is retried, and a connection forgets an epoch that its own
unresolved command may have changed.

**Cost.** A new command, used once the log has format 2. After a rewind, a reader that only seeks must read the committed offset
once. A monitor that reads offsets as a consumer with the `checkpoint` right counts as a reader.

**Test.** The tests of non-members, tools and claimed partitions in `GroupTest`, and those of reopening in `OwnershipTest`. The
join during a reset and the timed-out registration were checked only on real processes.
