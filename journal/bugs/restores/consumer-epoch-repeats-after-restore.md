# A consumer's epoch repeated after a restore

**Found by** an independent model-run test of the core. An instance outlived a restore of all nodes, and its successor was opened at the same entry index.
The replaced instance moved the checkpoint, and a cut deleted records that the successor had not read.

**Cause.** The epoch was the index of the entry that opened the consumer, and a restore repeats indexes.

**Fix.** In format 2 a base is added to the index. It starts at the time of the upgrade or creation, and grows by a 32-bit hash at each possible restore.
Epochs still grow, and no client changes. Fencing every instance at a restore was rejected, since a power loss looks the same. A token would have protected only new clients.

**Failed attempt.** The first version added each entry's time. Another independent test found two faults in it. That time stands still after clocks were ahead.
And the snapshot catalog compared epochs with snapshot ids, which are indexes, so it removed the snapshot that a consumer was restoring from. A consumer now stores its base.

**Tests.** `OwnershipTest.instanceOfADiscardedHistoryIsFencedByASuccessorThatOpensAtItsEntryIndex` and `keepsTheSnapshotThatWasNewestWhenTheEpochBegan`.
