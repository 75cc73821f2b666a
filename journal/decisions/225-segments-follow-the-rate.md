# Segments follow the append rate

## Problem

With 500 partitions on 100 machines, the median append took over 200 ms on idle processors, and the p99 was 39 s at 856,000 records/s
([entry 162](../measurements/162-scale-rows.md)).

**Wrong guesses:** the producer's window, its buffer, its rounds, and the single event loop of a three-core node. With the same load per node, partition and session,
ten nodes on tmpfs had a median of 27 to 33 ms on a loaded machine. They did show the 400 ms "at a tenth of the rate": it is the first seconds, before the code is compiled.

**One cause.** Each node then got its own ext4 file system on a loop device, where a flush takes as long as on those machines. The median rose to 106 ms, with the
event loops at 0.44 cores and the devices always busy. The run had set `retain-bytes=2MiB`, and a segment had at most an eighth of that. A node therefore started about 200
segments a second, each with a checkpoint, an index and a deletion. The busiest partition of the large run needed 330 a second by itself, one after the other.

The next run on 100 machines showed that their processors were not idle after all, and that they are the remaining limit ([entry 227](../measurements/227-scale-rows-again.md)).

## Options

| Option | Outcome |
| --- | --- |
| Correct the benchmark's setting | Any user could make the same choice, and nothing would name the cause |
| Ignore `retain-bytes` for the size | A quiet log with a large budget would keep up to 128 MiB more than it was told to |
| A segment lasts about 2 s, up to the size that the budget alone would give | Chosen. The size at most doubles from one segment to the next |

The leader marks each segment's first entry, so no format changes. A cut ends at a segment's start, and could have left almost nothing of `retain-bytes`.
It now keeps an enlarged segment until all of it is older, so such a log holds up to 1/32 of its budget more.

## Equal partitions did not share their flushes

A log with 1/32 of its node's bytes counted as hot and flushed its own segment. Each of a node's 25 equal partitions was therefore hot. The limit is now an eighth, so a disk
has at most eight streams of small flushes. The price: with 9 to 32 equal logs on a busy disk, records that outlive the shared segments are now written twice.

## Measurements

Five nodes with one event loop and a loop device each, 25 partitions, 100 producers, 50,000 records/s. One run each, all verified. Times are in ms; cores omit the compiler.

| Machine | Variant, each including the earlier ones | p50 | p99 | Writes/s of a device | Cores: maintenance, writing, event loops |
| --- | --- | --- | --- | --- | --- |
| Loaded | Before | 106 | 478 | 2,562 | 1.62, 0.72, 2.18 |
| | Larger segments | 58 | 242 | 4,014 | 0.16, 0.59, 2.19 |
| | Hot from a quarter | 14 | 50 | 1,003 | Under 0.2, 0.26, 2.13 |
| Quiet | Before | 17.5 | 63 | 6,813 | 2.41, 1.79, 4.08 |
| | Larger segments, and hot from an eighth | 8.7 | 26 | 2,268 | Under 0.5, 0.74, 3.37 |

On the loaded machine, the old segments with `shared-flush=always` had 33 and 312. A further run there stalled for 16 s, at a load average of 250; its logs were not kept.
