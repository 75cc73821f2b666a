# Where the milliseconds of an append go

## Problem

`peak` had a p50 of about 2.3 ms and a p99 of 6 to 7. [130](130-append-path-counts.md) had found that the slowest appends overlap segment starts and deletions, so
we suspected the file system's journal and discards, on all replicas at once.

## Method

A temporary trace recorded ten points of every eighth batch, in shared memory, and every segment start, checkpoint, deletion and safepoint. Each figure is **one** run of
`peak` on an otherwise idle 32-core guest, seconds 15 to 22. Batches are weighted by their records and timed from their first record, which overstates the first stage.
The replica's stages are those of the third to become durable.

## Timeline

| Stage, mean in ms | Appends near the p50 | The p90 | The p99 | The p50 on tmpfs |
| --- | --- | --- | --- | --- |
| In the client's buffer | 0.35 | 0.98 | 1.46 | 0.27 |
| To the leader | 0.13 | 0.15 | 0.36 | 0.14 |
| Waiting for a round | 0.44 | 0.69 | 1.15 | 0.40 |
| To the replica | 0.31 | 0.40 | 0.57 | 0.32 |
| Waiting for the write thread | 0.16 | 0.21 | 0.32 | 0.10 |
| `pwrite` | 0.26 | 0.31 | 0.41 | 0.05 |
| `fdatasync` | 0.23 | 0.27 | 0.35 | 0 |
| To the replica's loop | 0.08 | 0.08 | 0.12 | 0.11 |
| Report and commit | 0.11 | 0.15 | 0.19 | 0.32 |
| To the client | 0.26 | 0.33 | 1.11 | 0.27 |

The disk is a fifth of the p50, and adds only 0.3 ms to the p99. A woken thread waits 20 to 40 µs for its idle virtual processor, and an append passes nine of them.

| Event | Per second; ms each | Overlaps any append | Overlaps those near the p99 |
| --- | --- | --- | --- |
| Checkpoints after a segment start | 24; 5 | 4% | 31% |
| Deletion after a cut | 12; 4 | 2% | 30% |
| A collection in the load generator; in the leader | 0.7; 3.4 and 0.3; 2.1 | Under 1% | 8%; 1% |
| None of these | | | 24% |

## The suspect was wrong

| Variant | p50 / p99, ms | Discards/s |
| --- | --- | --- |
| Unchanged, two runs | 2.48 / 7.1 and 2.23 / 5.8 | 33 |
| No small file is deleted, no segment truncated and no marker written | 2.74 / 7.2 | 5 |
| and maintenance flushes nothing, which is not durable | 2.53 / 6.6 | 0 |
| On tmpfs | 1.91 / 6.0 | |

Segments are already reused, and nothing is filled with zeros. Without any flush or discard, cuts still overlap a fifth of the slow appends, and on tmpfs 29%. What they share
is the event loop: a cut runs about once a second, so its code is still interpreted after minutes. On a loaded machine, planning and applying it took nearly a tenth as long on the leader's loop
as sequencing all appends, and at once. We therefore did not build the reuse of index and checkpoint files.

The largest part of the tail is the wait in the client, under its rule for batches.

## Other findings

- **At 300,000/s the disk does matter.** Entries are then so large that a segment often ends over 256 KiB short, and is truncated. Truncations overlapped 1% of all appends,
  42% of those near the p99 and 87% of the slowest.
- **Links on one machine appear to pass as congested.** Five of the 11 traced runs of `peak` and `stall` had 1,950 or more rounds per second instead of about 1,450, and their loops used about 0.7 cores more,
  as with relays. Four of them had collections of 12 to 25 ms in followers, which the route planner cannot tell from a full link.
- **`light`** has a p50 of 2.3 ms on 1.9 cores, of which the compilers use 0.8. Without the optimizing compiler it has 2.3 ms on 1.0, and after 12 s at 8,000/s, 1.7 ms on 0.85. Of those 1.7 ms,
  the write and the flush take 0.55, the load generator's timer 0.12, and six wakeups of processors that have been idle for 5 ms nearly all the rest.
- The p99 of 1,263 ms of [150](../measurements/150-relays-on-separate-machines.md) did not recur.
