# Checking the promises from outside

## Problem

The simulator checks the real logic on a simulated disk and network, with invariants that read the replicas' state. It
says nothing about system calls, threads, the witness mapping or the packaged server, and it shares types with the code
that it checks. We needed a check that sees only what a client sees.

## Design

**A general linearizability search was not needed.** A log names the order itself: each acknowledgement has an offset,
and the end and the floor only rise. Each promise reduces to a map lookup, or to "the highest value known before this
request started". That is near-linear, so a history with 14 million records read can be checked.

**Cuts hide evidence.** A final read cannot show what happened to a record that was cut. Protected consumers therefore
record every record before they checkpoint past it, and an offset that nobody read is a violation.

**The time of an eviction is not observable.** A cut past an evicted consumer is legal only after the eviction, which the
client learns later. The decision record has the floor at that point, so the rule is: the lower of the observed floor
and that floor never exceeds the highest checkpoint attempted so far.

**A stall on three replicas counts as "no majority".** That turns "received reported as durable" into a violation that
needs no root.

**The fault limit is tracked, not assumed.** A node stays faulty until both its replicas are active and the damaged bytes
are rewritten or deleted. Corruption picks a type of file first; picking by size would almost always hit a segment.

## Can it fail?

Unit tests plant 38 violations, each of which must break exactly one promise. These scratch builds ran as real processes:

| Defect | Faults | Result |
| --- | --- | --- |
| Page cache, no `fdatasync` | `kill_all` 4 times | **Passed**: SIGKILL proves nothing about flushing |
| The same | `power_loss_all` once | Failed `RECOVERY`: the log no longer existed |
| The same, with the disks flushed once after the log was created | `power_loss_all` | Failed 11 promises; 1,631 acknowledged offsets had been read with other records |
| O_DIRECT, no `fdatasync` | `power_loss_all` | Failed `RECOVERY`: no leader was elected again |
| Followers report received as durable | `stall_three` | Failed `MAJORITY_REQUIRED`, 10,648 times |
| The read barrier passes at once | `partition_minority` | Failed `REAL_TIME_ORDER`, 226 times |

## Results

Twelve completed runs of 30 to 240 s, with seeds 1 to 4, 6 to 9, 21, 22, 31 and 32, on successive commits up to `75ac742`.
The machine had 32 cores and other work, with a load average of 35 to 96 when sampled, so we report no timings.

| | Total |
| --- | --- |
| Appends acknowledged, and records read | 3,618,326 and 40,987,186 |
| Faults recorded | 776, with 18 power losses of one node and 19 of all five |
| Activations by witness, by rejoin entry, by unanimous election | 377, 117, 98 |
| Elections, checkpoint installs, truncated suffixes | 325, 187, 40 |
| Damage found by nodes in entries, state checkpoints, snapshots, decision archives | 8, 7, 15, 25 |
| Violations | 0 |

`record` also passed against a cluster that was stopped for 80 s and again for 40 s.

## What failed

Three more runs stopped early. None showed a defect in a node.

- **`umount: target is busy`** (seed 5). `LocalNode.kill` waited until the command line in `/proc` was empty, which
  happens before the last thread has closed its files. `cluster stop` used the same wait. It now waits for a zombie with
  one thread. This did not recur in 37 power losses; seed 5 itself was not repeated.
- **"identity is damaged" after restoring an old disk** (seeds 6 and 7). It looked like a missing flush in the node, but
  the test had left its own copy unflushed on the disk that then lost power. Both seeds passed once it flushed the copy.

The first workload reached no `DISK_FULL` in the four runs that we examined, because its only lagging consumer was
evictable. One in three is now protected.

## Not covered

- One log, and clients that are never cut off from a running node.
- Files are damaged only while their node is stopped. The log is cut every few seconds, so most damaged segments are
  deleted before anything reads them: only 8 were reported.
- No torn sectors, volatile device cache, failed flush, ENOSPC or clock jump. The simulator has those.
- An append with an unknown outcome could commit after the final read, and would then go unchecked.
- Reading the code showed one limit that no run reaches: a log remembers 512 command responses, so a command that is
  retried after more than that is applied again. docs/reference/guarantees.md states it.

## On separate machines

On `0f16710`, `record` ran for 125 s against five 4-core machines through two power losses of all five, four of single
nodes, an emptied disk, a restored old disk and four partitions, one of them without a majority. All 17 verdicts passed
on 206,415 acknowledged appends. Three-minute local runs with power loss passed there (seed 101) and on `a5e8d80` (102).
