# A damaged or inherited blob was missing from a restored log

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** One damaged snapshot or decision page stopped the restored log's uploads until it was full. A restore
to an offset dropped a snapshot that only an earlier instance had.

**Cause.** The log uploads nothing before it has copied every blob, and the restore checked only that snapshots exist in
the selected instance.

**Fix.** The restore verifies them all, and copies an intact one from another instance. It omits a snapshot without one,
and the decisions up to such a page, and says so.

**Cost.** A restore reads every retained snapshot.

Damage between the restore and the replicas' copy still stopped the uploads. A restored log now omits a blob from its commits
after six failed uploads, for as long as its leader lacks it.

**Test.** `ArchiveRestoreTest.restoreOmitsADamagedBlobAndTheLogUploadsAgain`,
`restoredLogUploadsAlthoughABlobIsDamagedAfterItsVerification`, and
`ArchiveHistoryTest.restoreToAnOffsetBeforeAForkFindsTheSnapshotOfTheEarlierInstance`.
