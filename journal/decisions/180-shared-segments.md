# Shared segments instead of a write-ahead log

**Problem.** With 500 Zipf-loaded logs, about 70% of the bytes went to the write-ahead log of [58](58-shared-flush.md) and then to their own
segments. At 150,000 records/s five nodes wrote 1,350 MB/s, which is the limit of the one disk ([61](../measurements/61-many-logs-under-overload.md)).

**Design.** The entries stay where they were first written, and each log has an index of them in memory. A log's own segments keep their
layout, with unwritten gaps, so checkpoints, deletion, repair and budgets did not change. Only `SegmentScanner` knows both locations.

| Question | Choice | Alternative |
| --- | --- | --- |
| Does a shared entry keep its space in the log's segment? | Yes, allocated and unwritten. Copying then needs no free space, so a full disk can always shed the shared segments | Sparse files would let them live twice as long in the same space, but a full disk could deadlock |
| How is a truncation recorded? | An epoch ends at a byte position, in a mirrored file of the generation | The old epoch invalidated all of a log's records, which would now mean copying all its shared entries in a failover |
| What if that file is lost? | Epochs are random, so no record is valid, and the gaps are repaired from peers | With counted epochs, a missing file meant epoch 0, and truncated records could have hidden committed ones |
| When are entries copied? | By file, oldest first, four files in one sequential pass | Copying when a log sleeps or is read costs one read per entry |
| Several streams by expected lifetime | Not built. They would avoid copies at any retention, but multiply the flushes, and need an index on disk | |

**Wrong guesses.** The scrub read shared entries at its usual 8 MiB/s, which made 12,500 reads a second on five nodes; it now counts each as 32 KiB.
The first version dropped unused epochs at a truncation, and would have lost the entries of a flush that was still in progress.

[183](../measurements/183-many-logs-again.md) compares the two designs. The write-ahead log is in the parent of the commit "Keep the entries of quiet logs in shared
segments, and copy only those that outlive them".
