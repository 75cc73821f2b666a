# A replaced librdkafka member moved the checkpoint back

**Found by** an independent model-run test of the Kafka clients. Release 0.3.0 has it too.

**How it showed.** A member without a rebalance callback held record 0 while its successor committed 100, or an operator skipped to 100. Its commit of 1 then succeeded, and replaced that checkpoint.

**Cause.** librdkafka joins again on its own thread, so the old record's commit has the new generation. Any lower offset counted as a seek.

**Fix.** A member that joins in the background gets error 44 for an offset below a checkpoint that it has not committed. That holds if the partition is not assigned to it, or if it is known to be a removed
member that has joined again on its connection, and the offset is below the generation's first checkpoint. librdkafka is trusted again after its `max.poll.interval.ms`.

**Failed attempt.** The first version also recognized librdkafka on a new connection, by the correlation id of its join. An independent model-run test showed two regressions after a plain change of coordinator:
a member could not seek back for five minutes, and a partition's owner was refused after its former owner's late commit.

**Rejected, not built.** Refusing it for every member that [may hold old records](background-join-undoes-rewind.md), or that has joined twice. That would fail a new application that seeks back at its start, after a crash or in a group of two.

**Cost.** Such a member that seeks back on purpose must first commit the checkpoint.

**Open** if the member joins on a new connection and gets the partition again, since a seek sends the same. Likewise for a member that keeps its id, and loses and regains the partition within one batch, as on Kafka.

**Test.** `BackwardCommitTest`, and the script `librdkafka-replaced-member-moves-checkpoint`.
