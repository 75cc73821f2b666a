# A consumer's epoch repeated after a restore

**Found by** an independent model-run test of the core. An instance outlived a restore of all nodes, and its successor was opened at the same entry index.
The replaced instance moved the checkpoint, and a cut deleted records that the successor had not read.

**Cause.** The epoch was the index of the entry that opened the consumer, and a restore repeats indexes.

**Fix.** In format 2 the epoch also contains the entry's time in microseconds. It still grows, which the Kafka listener needs,
and no client changes. Fencing every instance at a restore was rejected, since a power loss looks the same. A token would have protected only new clients.
A repeat now needs the difference of two indexes to equal that of their times in microseconds.

**A regression.** The first version missed that the snapshot catalog compared epochs with snapshot ids, which are indexes. Another independent test found that it
removed the snapshot that a consumer was restoring from. A consumer now also stores the added time, so the index can be recovered.

**Tests.** `OwnershipTest.instanceOfADiscardedHistoryIsFencedByASuccessorThatOpensAtItsEntryIndex` and `keepsTheSnapshotThatWasNewestWhenTheEpochBegan`.
