# The maintenance backlog of many small logs

## Problem

Sixty sharing logs on 384 MiB, Zipf-loaded with 15 MB/s and a stored snapshot each per second, stalled for 23 s and
refused appends ([18](18-shared-space.md)). The guess was that the controller moved space too slowly.

The guess was wrong. `retention explain` during a repeat showed that the busiest logs had the largest budgets, and that
every full log was held by a snapshot from its first second. Thread dumps showed all four maintenance threads in
`fsync`. A log divides its budget into 64 segments, so each of the 60 logs started about five segments per second, and
each segment cost at least four flushes: two for its checkpoint, two for a spare, and one per cut. A snapshot got its
final name on the same queue. The backlog thus delayed the one operation that allows a cut.

## Steps

One run each of 40 s and 600,095 records, five nodes on one disk of a shared 32-core machine. Other work and the nodes'
own blocked threads gave load averages of 70 to 235, so the counts mean more than the times.

| Variant | Snapshots of 2,340 | Not acknowledged | Longest append | Largest data directory |
| --- | --- | --- | --- | --- |
| Before | 526 | 160,777 | 23 s | 303 MiB |
| Snapshots on their own queue; 64 maintenance threads | 2,285 | 0 | 30 s | 248 MiB |
| Also: waiting requests share a task, no flush of a spare's size, 32 segments below 32 MiB | 2,338 | 0 | 1.2 s | 191 MiB |

The changes within a row were not measured separately. After the second row the busiest log still fell behind, from about
when it first had to delete segments: its leader admits records only when the files below the floor are gone, and each
deletion waited behind every earlier checkpoint. In a shared task, a deletion follows only the checkpoints up to its new
start, and several cuts and spares cost one directory flush each.

## Rejected on paper

- One directory flush for all checkpoints of a task. A power loss could keep a later checkpoint and lose an earlier one
  on every replica, and a log that is cut to that segment could then send no state to a replica below the floor.
- Skipping the checkpoints of segments that a queued cut deletes, for the same reason.

## Spares

The limit on spares only grew, so an idle log kept eight segments. The lowest number of spares in each 30 s is now
recorded; all but one of that number are deleted, and the limit falls as much.
