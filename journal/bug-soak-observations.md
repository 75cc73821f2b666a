# Stalled readers and rising direct memory in long runs

**Found by** the [soak](97-soak.md) and the [final check](99-final-check.md). **Still open.**

**A light soak.** `workloads/soak.json` ran for 28 minutes at `a6f11f5`, with 1,000 appends/s, 6 producers, 4 readers and 512 MiB disks, on a busy
machine. An HTTP reader followed the log on node 5. There were 61 kills, pauses, partitions and replaced disks, and 750 flush stalls.

| Question | Result |
| --- | --- |
| Does a reader stop? | No. All 1,681,395 records were verified. The longest time from append to read was 7.6 s, and without an acknowledgement 7.0 s |
| Does the HTTP reader pause after a recovery? | No. Its gaps above 4 s were three pauses of its node for 40 s, and two outages of the majority, with gaps of 7 s. One [possible cause](bug-reader-keeps-long-silence-limit.md) was fixed |
| Is direct memory flat? | **No.** From second 380 to 1,620 it rose from 69 to 81 MiB on node 4, and from 100 to 132 MiB on node 5, in steps of one 4 MiB chunk. The live heap rose by about 1 MiB |

**No leak was found.** A run of 140 s with 14 such faults and `-Dio.netty.leakDetection.level=paranoid` reported none. That detects only buffers
that are collected unreleased, not ones that stay referenced. Nodes 4 and 5 had 968 and 1,439 entries in Netty's thread caches, each of which keeps its
chunk allocated. That may explain the rise and would bound it, but is not shown. The next step is a long run that records the pool's used bytes beside its size.
