# A sharing log with `retain-bytes` hid the disks' spare room

**Found by** an independent model-run test of disk space. A full log's first snapshot was refused, although another log left over 40 MiB unused.

**Cause.** The division assumed that every sharing log is cut at 60% of its budget. One that sets `retain-bytes` is cut for its budget only at 85%.

**Fix.** `Usage` tells whether the log sets it, in a new field of protocol 2. While a log exceeds `max-bytes`, sharing logs get what their records need before any surplus is divided.

**Open.** A sharing log that is cut at the default leaves no spare room: any smaller budget deletes more of its records, which `uploadBeyondMaxBytesCutsNoOtherLog` forbids.

**Tests.** `SnapshotSpaceTest.budgetThatALogWithRetainBytesDoesNotNeedIsSpareRoom` and `SpaceDivisionTest`; for the open case,
`SnapshotSpaceTest.expectedToFailFullLogAcceptsItsFirstSnapshotAfterASharingLogTookTheSpareRoom`.
