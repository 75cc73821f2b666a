# Abandoned uploads reserved half of a budget

**Found by** reading the fix for snapshot limits, and reproduced in the simulator. After a publisher had crashed twice, its next upload got `DISK_FULL`, and the reserved
bytes counted toward cuts and evictions for 30 s.

**Fix.** An upload waits for an open one of its kind if both do not fit comfortably, and the open one is then aborted after 5 s of silence.

**Cost.** In a nearly full log, two publishers of one kind take turns.

**Test.** `SnapshotContentionTest.abandonedUploadsNeitherAccumulateNorRefuseTheNextOfTheirKind`.
