# Definite failures on a partitioned log had effects

**Found by** an independent model-run test of shards, partitions and filters. `append` said that no later line was stored although some were, HTTP
stored part of a body with an oversized record, and a registration failed with `NO_QUORUM` after it took effect.

**Cause.** Each front end judged the whole by the first failure. `ConcurrentCalls` let a definite failure hide an unknown outcome, and a final query
was outside the `try`. By reading, `consumer evict`, `consumer resume` and `retention trim` stopped midway with a definite code, and a repeated
eviction failed on partition 0.

**Fix.** `OperationFailure` judges an append by all submitted lines, and lists the later ones that are stored. Sizes are checked before a record is
submitted. An unknown outcome takes precedence in `ConcurrentCalls`. `PartitionChange` gives the three commands the same rule.

**Test.** `PartitionedCommandsIT`, `ConcurrentCallsTest`, and `FiltersAndShardsTest.storesNoRecordOfABodyWithAnOversizedOneInAnyPartition` of `http`.
