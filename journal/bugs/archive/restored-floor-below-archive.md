# A restored floor was below the archive's

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** After `--to`, or a disk restore after a cut, reads failed with `CORRUPT_DATA`, and the log could stop
uploading for good.

**Cause.** The restored state had the floor of its time, and nothing compared it with the archive.

**Fix.** `--to` raises the floor in the restore point. A fork looks for missing objects below the highest floor of the
other instances, and commits `SkipDeletedRecords`. Both evict the consumers that they pass. A test of the fix found that
a retired instance forgot its floor, and that a later partition had to inherit its consumers first.

**Cost.** Protected consumers can be evicted. `--to` is refused if no snapshot of that time covers the floor; after a
disk restore the floor can lack one.

**Test.** `ArchiveRestoreTest.restoreToAnOffsetTakesTheFloorOfTheArchiveAndEvictsTheConsumersBelowIt`, and
`ArchiveHistoryTest.restoredDisksGiveUpOnlyTheRecordsThatALaterCutHasDeleted`. The partitioned case was checked only on
real processes.
