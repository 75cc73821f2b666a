# `--to` restored a floor whose snapshot the archive lacked

**Found by** an independent model-run test, on real processes.

**Cause.** The check for a covering snapshot ran only if the restore raised the floor, although a snapshot that was replaced
before its upload is omitted in any case.

**Fix.** It runs for every restore that ends before the archive does. A restore to the end
[returns to an earlier floor](restore-to-end-lacks-snapshot.md).

**Test.** `ArchiveRestoreTest.restoreToAnOffsetIsRefusedIfTheSnapshotOfItsFloorIsLost`.
