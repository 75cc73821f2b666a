# Testing storage

**Problem.** Killing a process loses no unflushed data, so it cannot reveal a missing flush.

**Method.** The production code runs on an in-memory disk that drops any subset of the unflushed sectors and directory
changes. A model of the write queue lists the legal states, and tasks run in a seeded random order.

Every test passed on its first run, which said little about the tests. So eleven faults were planted, one at a time:

| Removed | Detected |
| --- | --- |
| The flush of appended entries | yes |
| The directory flush for a new segment, for a spare, or for the start marker (three faults) | yes |
| The flush of entries before a later hard state | yes |
| The second copy of the hard state | yes |
| The flush of a blob | yes |
| Recovery of a used spare | yes |
| The physical truncation | yes |
| The limit on a read that races with a truncation | yes |
| The flush before recovery reads a segment | **no** |

The last one is masked: the cut that ends recovery flushes the last segment too, and the writer flushes each earlier one
before it rolls. With both flushes removed, 4 of the 6 crash tests fail.

**What these tests missed.**

- A repair could overtake a queued truncation and write committed frames over a conflicting suffix. Rereading the code
  found it; a repair now keeps its position in the write queue.
- A data directory that already existed was never flushed into its parent. The cluster simulator found it; the fixture
  here always finishes creating the directory before the first crash.

**Fuzzing.** Random bytes never pass a checksum, so the Jazzer input is a list of edits to valid segment files. Two
minutes gave 5,681 runs and no finding. That is few, because each run opens a replica three times on real files.
