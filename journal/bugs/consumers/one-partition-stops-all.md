# One shard or partition stopped all others

**Found by** an independent model-run test of shards, partitions and filters. The sharded holder of a full log could not start. A partition without a
majority stopped instances and Kafka groups on all partitions. An instance without shards used a whole processor, and a proxy could not open a log
without the metadata log.

**Cause.** An instance opened all shards before it read one, and a Kafka member joined only with all. A reader of no partitions counted as finished.
The proxy asked for a confirmed list of logs.

**Fix.** `PartitionShards` opens each partition in the background, and repeats refused openings, as
`DeferredPartitions` does for `openPartitionedConsumer`. The coordinator removes a partition without a
majority from the assignments of the standard assignors, and rebalances when it returns; answering its offset request was rejected, because any
offset but the committed one skips or repeats records. The proxy needs a confirmation only to deny a log.

**Test.** `UnavailablePartitionIT`, `UnavailablePartitionTest`, and `ConsumerContractTest.holderOfAFullLogStarts`.

**Later finds** of independent tests. An HTTP instance still needed every partition that it held; it now keeps the positions of a silent
one in its state. A consumer that does not follow the log now reads the partitions that open, and then fails. The methods of a reader
threw `IllegalArgumentException` for a partition that was not open yet, and now throw that partition's failure.
Two instances that had deferred different partitions fenced each other, so partition 0 is now opened first and never deferred.
A read without a consumer now defers a partition too, also partition 0. One from the end cannot: a later opening would skip the records in between. An independent test showed the same for one that follows from the floor, if the partition is cut meanwhile, so that is not deferred either.

**Open: instances need partition 0,** which assigns their shards. An attempt let an instance keep its lease while its renewals get `NO_QUORUM`. The script of that known issue then passed, but two instances held the same shards
in `ShardTest.instanceThatReachesOnlyACutOffFollowerLosesItsShards`: an instance cannot tell an outage from its own isolation. A fix needs a lease from each partition's own leader.

**Open: assignors with user data,** such as that of Kafka Streams, can repeat the assignment there, so no partition is withheld from them (`WithheldPartitionsTest`).

A later independent test showed the same skip for a read from a checkpoint that does not fence its consumer. That read is no longer deferred either (`ReadOptionsTest`).
