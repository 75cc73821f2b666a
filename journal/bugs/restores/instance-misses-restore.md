# An instance with shards was not told of a restore

**Found by** an independent model-run test of shards, partitions and filters. It returned two different records at each of 100 offsets.

**Cause.** The outage ended its lease, and it dropped its position with its shards. A subscription verifies only the records below its own start.

**Fix.** `ReadHistory` keeps the highest position per partition, for `ShardedConsumer`, its HTTP state and sharded projections. It is verified by a
subscription that is closed at once: when a reader opens elsewhere, when a lease ends, and when a replay meets another leader epoch. Subscribing at
the checkpoint with the newest epoch id was rejected, because one leadership can span the backup. The cost is one round trip per handover.

**Test.** `ConsumerContractTest.reportsARestoreThatOutlastsTheLease`.
