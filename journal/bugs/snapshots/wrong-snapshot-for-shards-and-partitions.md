# The snapshot that covers the floor was missing or wrong

**Found by** an independent model-run test of shards, partitions and filters. After a cut that the snapshots of shards permitted, `BELOW_FLOOR` named
none. A Kafka topic description named that of partition 0 for all partitions. A kind that ended like the hash of a filter never permitted a cut.

**Cause.** The error looked only for a snapshot of all records, the description asked only partition 0, and a filtered kind is recognized by its name.

**Fix.** From format 4 on, the error names the lowest snapshot of the shards, with `kind_matches` false. The description has entries per partition,
and omits one that is silent for 2 s. The leader refuses a kind with such a suffix unless a consumer has that filter, or the policy is `position`.
Counting it as complete was rejected: the snapshot of a filtered consumer outlives its registration.

**Test.** `ShardCommandsTest`, `PartitionedDescriptionTest`.
