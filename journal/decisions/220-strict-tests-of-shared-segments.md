# Testing shared segments as strictly as a log's own

**Problem.** [Review 206](../reviews/206-changed-tests.md) and [204](../reviews/204-shared-segments.md) found two tests that [shared segments](180-shared-segments.md) had weakened.

## A crash during a truncation

`StorageWorkload` allowed any longer prefix after such a crash. With its former model, one of the five crash properties failed: the epochs close first, so the log ended before
its first shared entry, which could be in a later segment. Raft tolerates that, and no record was lost.

| Option | Finding |
| --- | --- |
| Model which entries are shared | Exact, but it still permits a state that was forbidden, and the test would depend on the router's choices |
| Truncate the files first | A crash then leaves shared entries without their reserved space, which a full disk could not take back |
| Zero the first removed header in the log's own segment, then close the epochs (**chosen**) | That entry has at most two copies. The log is whole while one remains, and ends at the new tail once both are gone |

It costs one block write and one flush, only in truncations that remove shared entries. The test has its former model again.

## Damaged files

`FileDamage` counted a node as healthy at once if the damage was in `shared/` or `shared-epochs`. Now the bytes must change, as for any file, unless each record that depends on them
has another intact copy or has left its log. `SharedRecord` decodes the files for that. Working out what depends on which bytes showed two faults:

| Fault | Fix |
| --- | --- |
| A segment's damaged header was never rewritten. Its index file, which is not flushed, then held the only copy of the salt for all its records | A start restores the header |
| The scan of a segment without an index ended at the first damaged record, so one flipped bit cut **every** log with later records in that file. On a single node those acknowledged records were lost | The scan searches the next 256 KiB for a valid record. Records after a torn write are then found too, which is safe: recovery closes the epoch of any log that has one beyond its tail |

One run of 150 s on real processes, with four logs, `shared-flush=always` and damage to two shared segments and one epoch file, kept every promise. It preceded the second fix.

## The stall after 9 GB

It is the virtual disk, and not Tidemark. On a fresh guest, five threads of a script wrote 1 MiB at a time to new files, with `O_DIRECT` and `fdatasync`:

| Written so far | MB/s | Slowest write, ms |
| --- | --- | --- |
| Up to 8 GB | 1,690 to 2,000 | 7 |
| From there to 14 GB | 420 to 500 | 24 |
| Overwriting those files | 610 to 950 | 21 |

The runs of 500 logs in [183](../measurements/183-many-logs-again.md) fell to 365 to 430 MB/s after 8 to 10 GB, and they need 800. We had blamed thin provisioning, but overwriting stayed slow, so the host probably
caches the first 8 GB. `peak` keeps overwriting fewer blocks than that.
