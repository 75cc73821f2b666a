# State checkpoints and preallocated space filled the disks

Found by independent model-run tests of retention, in three forms: thousands of sessions made each segment's state checkpoint large;
402 KB records left an eighth of each sealed segment unused; idle logs kept the spare files of an earlier budget. All five disks
filled before the log refused appends, and neither an eviction nor a restart recovered.

**Cause.** A budget counted only entries and blobs. A failed checkpoint write stopped the replica before it could delete anything.

**Fix.**

- The segment table knows the size of each checkpoint. The overhead beyond the 1.5 MiB that the division of space already sets aside
  counts toward the budget, so a small log with a small state loses nothing. With large checkpoints the leader starts larger segments.
- Preallocated space has a limit, the room below the refusal threshold, and is freed when that falls. Sealed segments are trimmed.
- A checkpoint that does not fit is postponed, and a deletion makes room for the one that it needs.
- Recovery on a full disk trims segments and omits every second checkpoint, which frees a disk that the release has filled.

**Failed attempt.** Skipping the checkpoints before a new start saved writes, but a crash before the start marker moved left
segments without one. `StorageCrashTest` caught it.

**Cost.** A log with a large state holds fewer records in the same budget, and is cut in coarser steps. Sealing a segment may
truncate its file. Startup reads the size of every file.

**Open.** A log whose budget is below 64 MiB keeps up to 4 MiB of decision archives, of which 1/16 of the budget is counted. Charging
the rest would make a log of 1 MiB refuse appends for good, and expiring them sooner would weaken a promise; the controller would have
to count them. `ArchiveSpaceTest` shows it.

**Tests.** `DiskCapacityTest`, `FullStorageTest`.
