# A partitioned consumer ran on after it was fenced or evicted

**Found by** `ConsumerContractTest`, once it ran through the command line, and by an independent model-run test of recorded histories. After a rewind or an
eviction, `read --commit --follow` on a partitioned log repeated its refused checkpoint and never ended.

**Cause.** `PartitionedReader.poll` asks only the partitions that are ready, and a refused asynchronous checkpoint made none ready.

**Fix.** A failed checkpoint marks its partition, whose next turn throws the revocation.

**Test.** `ConsumerContractTest`, in three of its cases.
