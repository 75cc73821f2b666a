# A sharded projection outlived its filter

**Found by** an independent model-run test of shards, partitions and filters. After a registration without the filter, it checkpointed records that
it had never read.

**Cause.** `ProjectionConsumer` opened a shard with the filter that it had just queried, so the check of the log compared that filter with itself.

**Fix.** A run keeps the filter with which it reads, and fails with `CONDITION_FAILED` or `UNKNOWN_CONSUMER` before it registers or opens anything.

**Test.** `ConsumerContractTest.checkpointsNoUnreadRecordAfterTheFilterIsRemoved`.
