# Evictions of shards and partitions were undone or not reported

**Found by** an independent model-run test of shards, partitions and filters. A running projection registered its evicted shards again. A partition
held its floor for a consumer that it had evicted. A read for an evicted sharded consumer succeeded, or got `BELOW_FLOOR`.

**Cause.** Each takeover registered. A partition that evicted without partition 0 later took the declaration for a new registration. Reads looked the
consumer up by its name, under which no shard is stored.

**Fix.** A protected projection registers only what was evicted before its run. An eviction on a later partition needs partition 0, as each cut does
already. Reads and proxies consider the shards.

**Test.** `ConsumerContractTest.reportsAnEvictionAndKeepsIt`, `UnavailablePartitionIT`.
