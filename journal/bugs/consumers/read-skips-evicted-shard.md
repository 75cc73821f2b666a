# A read from a sharded consumer's checkpoint skipped an evicted shard's records

**Found by** an independent model-run test of the clients. One shard was evicted and cut, and `read --consumer` succeeded without its unread records.

**Cause.** The read began at the lowest checkpoint of the registered shards, with the filter of all.

**Fix.** It begins at the lowest checkpoint of all shards, so it returns those records or fails with `CONSUMER_EVICTED`. Refusing the consumer's name on the server was rejected, since the
instances that hold the other shards read under it.

**Test.** `FiltersAndShardsTest.readOfAShardedConsumerSkipsNoRecordOfAnEvictedShard`.
