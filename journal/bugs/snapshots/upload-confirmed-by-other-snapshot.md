# An upload that spanned a restore was confirmed with another publisher's snapshot

Found by an independent model-run test of snapshots. A publisher paused before its last step, all nodes were restored,
and another snapshot got the same id. The publisher then succeeded with that manifest.

**Cause.** Snapshot ids are entry indexes, which repeat after a restore, and the last step compared only the id.

**Fix.** A node answers `OUTCOME_UNKNOWN` if the published snapshot has another SHA-256. The client also compares the
manifest's form, kind, offset and SHA-256 with its own, and fails with `HISTORY_DIVERGED`.

**Limit.** If the id belongs to an open upload, the late requests can still make that one fail.

**Test.** `RepeatedFinishTest.snapshotWithOtherContentDoesNotConfirmUpload`.
