# Reviewing retention as an operator, and the changed tests

## Output on a real cluster

| Seen | Cause and change |
| --- | --- |
| A lag of `20825d 16h` | The first segment was dated by the first retention command, and there had been none. The first record now dates it |
| A refusal blamed an evictable consumer, with eviction `now` | A protected consumer ten records ahead, in the same segment, made the eviction useless. A refusal now names the lowest limit that the log cannot remove by itself |
| `To release snapshot:` without any snapshot; commands for one holder only | Each holder that prevents a cut gets its commands, and so does a larger budget |
| `evict --dry-run` named a snapshot that the next cut removed | It must now be at or above the limit after the evictions, or be of the consumer's kind and fit below 90% |

## The property test's `OVERLOADED`

The input `-9123976716809444800, true` fails with one retry and passes with two, with or without the margin that was
added for the end of a refusal. A cut frees just enough, and the refusal ends. Sealing an archive of decisions then adds
15 KB to the log's use, so the batch again does not fit, and no refusal is in force. `OVERLOADED` is the right answer: the
next plan starts a refusal and the retry gets `DISK_FULL`. The model client's single retry was the error.

## Review of test changes, by a model that had not made them

| Change | Finding |
| --- | --- |
| A truncation may be torn | Right, but too broad: it allowed any prefix. Only the shortened segment can keep entries, and a cut at a segment start is atomic. The example seed proved nothing once the order of tasks changed; a test now requires that a torn result occurs |
| A replica that the directory never had starts as `FOUNDING` | Right and exact: it has never run, so it cannot have voted. The test now also requires that crashed and complete runs occur, and that the deletion never precedes the creation |
| The fault generator counts a log until the catalog has removed it | Right: the deletion needs a leader until then, and the window ends at the earliest possible entry. Unchanged |
| Any restart of a once-corrupted node dates its damage | Too broad: it excused that disk for every log and snapshot, at every later restart. It now covers the entries of the damaged log, until the first recovery after the damage, and those of all logs while a damaged file of the write-ahead log exists |
