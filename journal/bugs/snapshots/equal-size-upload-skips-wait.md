# An upload of the same size as an earlier one did not wait for spare room

**Found by** an independent model-run test of disk space. An upload 3 to 5 s after another of its size was refused, or removed an older snapshot, on free disks.

**Cause.** Requests for space are keyed by size, so the second upload inherited the expired timeout of the first.

**Fix.** The timeout restarts whenever the log's space has grown.

**Cost.** Concurrent uploads can wait longer than 3 s in total.

**Test.** `SnapshotSpaceTest.uploadWaitsForSpareRoomAfterAnotherOfTheSameSize`.
