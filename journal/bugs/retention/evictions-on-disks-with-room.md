# A sharing log can evict although its disks have room

**Found by** reading the division of space. Both cases are open, and the simulator shows them.

- The controller's larger budget is 30 s late. The log evicts after 5 s, since it cannot tell that from full disks, and would otherwise refuse its appends.
- An abandoned upload of 4 MiB keeps its space for 30 s. A log that grows to 19 of 25 MiB meanwhile evicts; without the upload it does not. An idle log is not affected.

Both evictions are recorded decisions, of evictable consumers only. No fix was attempted. Letting a log abort another's silent upload, or reserve its growth in advance, would be the next step.

**Test.** `LateBudgetTest.expectedToFailEvictsNobodyWhileTheDisksHaveRoom`, `SnapshotSpaceTest.expectedToFailAbandonedUploadEvictsNoConsumerOfAGrowingLog`.
