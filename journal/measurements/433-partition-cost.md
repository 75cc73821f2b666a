# The cost of partitions, with rounds per node

Commit `dbd5c4e0` with default settings, on an otherwise idle 32-core guest: five nodes on tmpfs, and the generator. All nine runs verified. Times are in ms.
The earlier figures are those of release 0.4.0, or for 500 logs of [entry 228](228-many-logs-on-tmpfs.md). They were not repeated in turn, and this commit also has credit and blocks.

A partitioned log gets 100,000 records/s from 60 producers with Zipf keys, and has three checkpointing readers and `retain-bytes` of 256 MiB in all. It is measured for 20 s after 40 s.

| Workload | Server CPU seconds per million | Before | Target | p50 | p99 | Before | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 partitions | **125, 125, 122** | 195 to 220 | 55 | 5.3, 5.0, 4.9 | **11.8, 10.5, 10.4** | 22 to 51 | 10 |
| 256 partitions | **151, 145, 146** | 216 to 220 | 75 | 14, 13, 13 | **34, 31, 32** | 41 to 62 | 15 |
| `many-logs.json` | 129, 114, 108 | About 143 | | 28, 15, 14 | **81, 38, 33** | 134 to 390 | 20 |

- The quietest of the 500 logs had a p99 of 79, 37 and 33. In the first run the guest's processors waited 39 s for the host's, and in the others under 3 s.
- With partitions, the terms rose by exactly the number of transfers in the nodes' logs, 6 to 16. With 500 logs they rose by 6 to 16, with 9 to 18 transfers started.
- One partition has no tick, and took 56 to 57 at a p99 of 3 in the trials of [entry 430](../decisions/430-rounds-per-node.md). Its target of 30 is missed too.

## What stands in the way

**CPU time.** The limit for these bytes is about 6 s per million. One log with a tick of 1 ms takes 31, mostly for its producers' small requests. The rest has three parts:

| Part | Server cores, 32 and 256 partitions | Basis | Remedy |
| --- | --- | --- | --- |
| Entries | About 3 and 6.5 | *Estimate:* 0.3 ms each, from the differences between the trials of entry 430, for Poisson arrivals | Raft groups that carry several partitions |
| Frames and wakeups of 40 event loops | Not separated | Three loops instead of eight saved 2.6 cores with 256 partitions | Fewer loops while the load allows |
| Segment maintenance and collections | 0.3 and 1.2 | Thread times | Larger segments; `retain-bytes=1MiB` makes them small here |

By that estimate, the entries of 256 separate Raft groups and the cost of one log already exceed the target at a tick of 10 ms, and a longer tick exceeds the p99's target.

**The p99.** Each of the six JVMs pauses about once a second for a collection: for 13 to 17 ms on average with 256 partitions or 500 logs, and at most 27 on a quiet host. A leader or the generator
is thus paused for about 3% of the appends, and a pause plus the p50 is about the p99. With 32 partitions a node pauses every 2.5 s, for 7 ms. We have not measured which objects survive; the cached entries
of replicas with readers are a candidate.
