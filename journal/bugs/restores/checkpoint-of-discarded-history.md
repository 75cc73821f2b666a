# A checkpoint of a discarded history passed new records

**Found by** an independent model-run test of restores.

**How it showed.** A consumer processed a batch while all nodes were restored and the log grew again. Its checkpoint was accepted, and
a cut deleted 100 records that it had never read.

**Cause.** The epoch was in the backup, and a checkpoint named no history.

**Fix.** `LogConsumer` sends its history id, and the leader refuses another one after a barrier. The check is not made when the entry is
applied, because replicas that were upgraded at different checkpoints remember different histories. Checkpoints over HTTP and Kafka
name no history.

**Test.** `IdentityTest.refusesCheckpointOfRecordsThatWereDiscardedByRestore`.
