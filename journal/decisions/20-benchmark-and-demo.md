# Benchmark, verifier and fault injection

## Problem

A latency figure counts only if every answer was right, readers kept up and retention ran. So one process must send
150,000 records/s, receive 1.8 million/s or more, verify all of them, and still not be what limits the result.

## Decisions

Only the chosen options were built. The others were rejected by arithmetic.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What to remember per offset | One `long`: producer, sequence, and an acknowledged and a read flag. A record carries its own CRC-32C and a tag of its log, and each id is generated once, so the id stands for the bytes | Separate tables for acknowledgements and reads: twice the memory, 1.4 GB for 10 minutes at the peak rate |
| Where to check order and duplicates | One scan of the table after the run | In each reader: the same work 120 times, on the path whose latency is measured |
| Pacing | One thread per 20,000 records/s. It draws one Poisson process at the sum of its producers' rates and assigns each arrival by weight | One thread per producer: 60 timers. The cost of the choice: a producer whose buffer is full delays the others on its thread, which shows in `send_delay_ms` and counts as latency |
| Flush stalls | An `LD_PRELOAD` library that blocks while a shared file holds its pid, and counts blocked flushes | A schedule inside the library: it cannot aim at the current leader or prove that a stall happened. `fsfreeze` needs root and stalls every node on the disk |
| Partitions | TCP proxies that hold bytes and the end of the stream | Closing connections: a closed connection starts an election at once, which is the easy case. Packet filters need root |

Measured alone, with 90 million offsets: 730 MiB of heap, 21 ns per acknowledgement, 0.9 s for the final scan.

## Runs

All ran on the 32-core machine while other builds and clusters kept its load average between 35 and 160. **They show
correctness and resource use. Their latencies are mostly waiting for a core and are not the product's figures.**

`workloads/main-job.json`: 10 minutes, 15,000 appends/s, 120 checkpointing readers, 1 GiB per node, leader killed at 200
and 400 s. Run 2 gave the nodes `-XX:SoftMaxHeapSize=256m -XX:ActiveProcessorCount=4`, and the generator 8 processors.

| | Run 1, default settings | Run 2 |
| --- | --- | --- |
| Result | verified, 9,001,808 records, each read 120 times | the same |
| Cuts, snapshots, checkpoints, elections | 270, 120, 72,032, 2 | 274, 120, 72,026, 2 |
| Append p50, p99, max (ms) | 23, 465, 2,249 | 8.0, 120, 778 |
| Append to read p50, p99 (ms) | 31, 682 | 11, 124 |
| Slowest append at each kill (ms) | about 2,250 and 580 | 216 and 420 |
| Disk of the largest node from minute 1 on (MiB) | 632 to 648 | 632 to 648 |
| RSS of the largest node after minutes 1, 2, 5, 8, 10 (MiB) | 930, 953, 1,047, 1,272, 1,355 | 427, 438, 505, 500, 502 |
| Cores: five nodes; generator | 4.1; 3.4 | 3.8; 4.0 |

`workloads/faults.json` (all seven kinds of fault, 550,059 records) was verified. The demo passed in 47 s of load, and in
about 2 minutes when confined to two contended cores.

## Memory was not flat with the default JVM options

These runs used ZGC; the server has since moved to G1 ([09](../measurements/09-append-path-tuning.md)).

RSS grew throughout run 1, which looked like a leak. It is not one in the heap: afterwards each node had 13 to 14 MB of
live objects, in a ZGC heap that had grown to between 316 and 944 MiB. With `SoftMaxHeapSize=256m` the heap stayed at
about 212 MiB. Direct buffers were at 72 to 84 MB after 2.5 minutes and 92 to 168 MB at the end; they rose around the kills.

That option by itself, in one 40 s run each of `stall.json` on tmpfs with 1 GiB per node:

| | RSS at start, middle, end (MiB) | Cores of five nodes | Append p99 (ms) | Send delay p99 (ms) |
| --- | --- | --- | --- | --- |
| Default | 722, 961, 1,181 | 4.27 | 60 | 9.7 |
| `SoftMaxHeapSize=256m` | 598, 617, 623 | 4.47 | 22 | 3.4 |

The latency difference is within the noise of the loaded machine. These runs did not change the default: the JVM refuses
to start if a user then lowers `-Xmx` below the soft limit, and a node with many logs, whose live heap may exceed it,
was not measured. In the first of the two runs the generator held 150,000 appends/s and 12 readers with 3.7 cores, and
all 25 stalls blocked a flush. Its send delay on an idle machine, and 120 readers above 15,000/s, were not measured.

## Mistakes that the first runs showed

- `corrupt_file` picked a spare segment, so the fault tested nothing. Spare segments are now skipped.
- A reader limited to 500 records/s read 1,191/s, because the limit applied per poll and a poll can return megabytes.
  Applied per record, it reads 500/s.
- The demo showed rates by intended send time, so a cluster that was working off a backlog appeared idle.
