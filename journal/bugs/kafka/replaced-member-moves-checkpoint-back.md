# A replaced librdkafka member moved the checkpoint back

**Found by** an independent model-run test of the Kafka clients. Release 0.3.0 has it too.

**How it showed.** A member without a rebalance callback held record 0 while its successor committed 100, or an operator skipped to 100. Its commit of 1 then succeeded, and replaced that checkpoint.

**Cause.** librdkafka joins again on its own thread, so the old record's commit has the new generation. Any lower offset counted as a seek.

**Fix.** A member that joins in the background gets error 44 for an offset below a checkpoint that it has not committed. That holds if the partition is not assigned to it, or if it is known to be a removed
member that has joined again: by its connection, or for librdkafka by the correlation id of its join. librdkafka is trusted again after its `max.poll.interval.ms`.

**Rejected, not built.** Refusing it for every member that [may hold old records](background-join-undoes-rewind.md), or that has joined twice. That would fail a new application that seeks back at its start, after a crash or in a group of two.

**Cost.** Such a member that seeks back on purpose must first commit the checkpoint.

**Open** for aiokafka if it joins on a new connection and gets the partition again, since a new client sends the same. Likewise for a member that keeps its id, and loses and regains the partition within one batch, as on Kafka.

**Test.** `BackwardCommitTest`, and the script `librdkafka-replaced-member-moves-checkpoint`.
