# kafka-consumer-groups listed shards as groups

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** A sharded consumer appeared once for each shard, under names that are no group ids.

**Cause.** ListGroups took every consumer name.

**Fix.** It lists the consumer to which a shard belongs.

**Cost.** None.

**Test.** `PartitionedGroupTest.listsAShardedConsumerAsOneGroup`.
