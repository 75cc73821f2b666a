# A commit of kept records let a Kafka reader commit a discarded position

**Found by** an independent model-run test of [the check for discarded positions](kafka-position-of-discarded-history.md).

**Symptom.** A log was restored to offset 100 while a reader had prefetched up to 200. It committed 80, and then 200. A cut deleted new records unread.

**Cause.** Any accepted commit counted as proof of the new history, both for its connection and in the log.

**Fix.** Only a commit beyond the kept records does. Until then `Checkpoint`, also a native instance's, and `ReopenConsumer` keep `restoredEndOffset`.

**Cost.** After a power loss, a reader with `assign` depends on its [fetch ranges](kafka-commit-refused-after-power-loss.md) until it commits a new record.

**Test.** `PowerLossTest.refusesALaterOffsetAfterCommitsOfKeptOnes`, `OwnershipTest.keepsTheEndOfARestoreWhileAnInstanceCommitsKeptOffsets`.
