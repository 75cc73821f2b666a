# A restored site reused the offsets of deleted logs

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** `cluster restore` revived a log that was deleted after its `archive-uri` was removed. A log that it
skipped started at offset 0 when it was created again.

**Cause.** The removal left no mark in the archive, and the restore told the catalog nothing about skipped logs.

**Fix.** Each replica stores an end mark, named by the generation so that a copy cannot end its original. `cluster
restore` skips such a log, and reserves the offsets of every skipped one. The first mark missed a manifest from before a
power loss.

**Cost.** A mark is lost if the store is unavailable until every replica has restarted or the log is deleted. Removing
the URI must not wait for the store.

**Test.** `ArchiveHistoryTest.removedArchiveIsMarkedOnceTheStoreReturns`, and
`ArchiveIT.restoredSiteReusesNoOffsetOfADeletedLogAndAsksWhetherADrillIsMeant`.
