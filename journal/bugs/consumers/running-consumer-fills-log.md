# A running consumer never released some partitions

**Found by** an independent model-run test of shards, partitions and filters. The documented loop with a filter filled the partitions without a
match. HTTP `join` starved most of 32 partitions, and refused its own state above 1,530 shards.

**Cause.** `PartitionedReader.poll` dropped batches without records. Each HTTP request took the partition that answered first. The state has 43
characters per shard, and a body had 64 KiB.

**Fix.** Such batches are returned, and `ShardedConsumer.poll` returns after a second of skipped records. The state names the next partition, for
which a request waits up to 3 s. The route takes 1 MiB. A registration of more than 16,384 shards over all partitions is refused.

The first attempt reserved no memory for those bodies, so an independent test halted a small node with 200 connections. They are now charged
to the budget of HTTP requests, after the check of rights, and have a bounded number of tokens.

**Test.** `ConsumerContractTest.checkpointsTheRecordsThatTheFilterSkips`, and
`FiltersAndShardsTest.givesEachPartitionItsTurnAndAcceptsTheStateOfManyShards` of `http`.
