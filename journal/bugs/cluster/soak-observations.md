# Stalled readers and rising direct memory in long runs

**Found by** the [soak](../../measurements/97-soak.md) and the [final check](../../reviews/99-final-check.md). The stalled reader is **still open.**

**A light soak.** `workloads/soak.json` ran for 28 minutes at `a6f11f5`, with 1,000 appends/s, 6 producers, 4 readers and 512 MiB disks, on a busy
machine. An HTTP reader followed the log on node 5. There were 61 kills, pauses, partitions and replaced disks, and 750 flush stalls.

| Question | Result |
| --- | --- |
| Does a reader stop? | No. All 1,681,395 records were verified. The longest time from append to read was 7.6 s, and without an acknowledgement 7.0 s |
| Does the HTTP reader pause after a recovery? | No. Its gaps above 4 s were three pauses of its node for 40 s, and two outages of the majority, with gaps of 7 s. One [possible cause](../consumers/reader-keeps-long-silence-limit.md) was fixed |
| Is direct memory flat? | **No.** From second 380 to 1,620 it rose from 69 to 81 MiB on node 4, and from 100 to 132 MiB on node 5, in steps of one 4 MiB chunk. The live heap rose by about 1 MiB |

**No leak was found.** A run of 140 s with 14 such faults and `-Dio.netty.leakDetection.level=paranoid` reported none. That detects only buffers
that are collected unreleased, not ones that stay referenced.

**The rise is the pool's.** Two more runs, of 13 and 15 minutes with faults twice as often, sampled Netty's accounts on node 5.

| Run | Pool | Arenas with a chunk | Allocated within the chunks |
| --- | --- | --- | --- |
| Defaults, second 120 to 909 | 72 to 92 MiB | 14 to 18 | 8.9 to 10.5 MiB |
| No thread caches, second 549 to 790 | 96 to 112 MiB | 20 to 23 | 9.6 to 9.1 MiB, with as few as 2 live buffers |

The storage pools replace idle threads. Each new thread is given another of Netty's arenas, two per processor, and an arena keeps its first chunk of 4 MiB.
So this part ends at 8 MiB per processor. No run was long enough to reach that.
