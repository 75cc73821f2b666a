# Dividing shared space

## Problem

A single log must get the whole disk, a second one must be creatable afterwards, and no node may be overcommitted in
between. The first implementation gave each new log half of the unreserved space, so one log got half of the disk and
a reader that is 6 h behind, which retains 81% of it ([01](01-main-job-and-target.md)), could not survive.

## Options

Rejected on paper:

| Option | Counterexample |
| --- | --- |
| Budgets in proportion to use | All logs reach 90% together, so one log's growth evicts another's consumers |
| Logs ask for space when they need it | No polling, but the controller must still ask the others what they can give up. Worth adding for thousands of logs |
| The controller's term as fencing token | A timed-out increase can commit after a later decrease of the same term. The token is now the term and a counter |

Chosen: each log first keeps what it needs of what it has; fixed logs, deficits and the surplus follow. Budgets shrink
before others grow. With 8 or more logs a fifth of the surplus stays free, so that most creations shrink nobody.

## What failed

- The property test found divisions that took more than 20 steps to settle. Two guesses (tiny budgets; proportional
  filling of fixed logs) were not the last cause. Large logs skipped gains below 1/64 of their budget, and a small log
  took a fraction of that remainder in every step. A log below its need now takes any gain.
- A log that was deleted before the controller's next round kept its reservation for 15 s. It showed as a test that took
  16 s in place of 2 s.

## Sixty logs on a small disk

Zipf-loaded, 15 MB/s in total, stored snapshots requested every second; single runs on a machine with a load average of
65 to 106 on 32 cores.

| Variant | Capacity | Largest data directory | Append p99 | Refusals |
| --- | --- | --- | --- | --- |
| Headroom for appends capped at an equal share, 25 s | 256 MiB | 226 MiB | 16 s, rising from second 8 at the latest | none |
| Headroom by write rate, 25 s | 256 MiB | **261 MiB** | up to 11 s in the sampled seconds | unacknowledged appends; cause not recorded |
| The same, and 2 MiB reserved per log, 35 s | 384 MiB | 304 MiB | 18 s, rising between seconds 11 and 15 | 11,728 of 525,137 |

The overrun is attributed to the state checkpoint and index of each segment, which are a large part of a 64 KiB segment;
they were not measured separately. The waits and refusals are **not solved**, and the second variant is not shown to be
better than the first. The space holds 17 s of appends, the load generator published only 767 of 2,100 snapshots, and a
transfer of space needs a poll, a decrease, a cut and an increase. The next step is to repeat this on an idle machine and
to record whether the refused logs had been told that no space was left.

The cause was in storage, not in the division: see [35](35-maintenance-backlog.md).
