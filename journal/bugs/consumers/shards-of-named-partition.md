# A sharded consumer could not join a partition by its name

**Found by** `run-faults local --seed 2 --logs 6`, whose sixth log is a partition with shard workers. Both stopped at their first poll with `partition=0 is not among the 0 that are read`.
Their checkpoints then held the floor until the log was full, which the checker reported as a majority that committed nothing. No record was lost.

**Cause.** `ShardedConsumer` numbers its shards by the index in its list of partitions, but chose a subscription's shards by the number in the partition's name. For `orders:1`, these are 0 and 1.

**Fix.** It subtracts the number of its first partition, and adds it again in `getPartition`.

**Test.** `FiltersAndShardsTest.sharesTheKeyShardsOfOnePartitionThatIsJoinedByItsName` of `examples`.
