# A protected registration left evictable shards

**Found by** an independent model-run test of the clients. One shard of an evictable consumer was evicted, and the consumer was registered again as protected. The answer said so, but the log later evicted another shard and cut its records.

**Cause.** The registration changed only the evicted shards, and compared only the count and the filter of the others.

**Fix.** In format 4 it is refused unless the registered shards have its options, as among partitions.

**Test.** `ShardCommandsTest.registersAnEvictedShardOnlyWithTheOptionsOfTheOthers`.
