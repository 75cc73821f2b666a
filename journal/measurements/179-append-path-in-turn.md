# The append path in turn with release 0.2.0 and BookKeeper

One otherwise idle 32-core guest. "This build" is `723422bd` with three changes under trial: a session window of 32 batches, changes to the route planner, and
[paced batches](../decisions/177-paced-batches.md), which were not adopted. Every run of Tidemark verified. Times are in ms, and "steal" is the seconds of waiting for the host.

| `stall`, alternating | Seconds | Append p50 | p99 | Server CPU seconds per million | Steal |
| --- | --- | --- | --- | --- | --- |
| This build | 13 to 21 | 8.4, 3.1, 3.8 | 26, 8.3, 9.7 | 36, 40, 41 | 66, 14, 23 |
| Release 0.2.0 | 13 to 21 | 3.9, 4.4, 3.9 | 9.0, 10.5, 9.7 | 36, 35, 36 | 14, 4, 4 |
| BookKeeper 4.18.2, without readers, deletion or a broker | 8 to 16 | 2.7, 2.5, 2.4 | 253, 16.7, 493 | 36, 27, 28 | 2, 0, 0 |
| The baseline, once | 13 to 21 | 4.8 | 20.9 | 46 | 5 |

BookKeeper's stalls have another schedule. In its first and third run it acknowledged nothing for 195 and 301 ms, probably because three disks stalled together, so those p99s compare nothing. The
median of its seconds' p99s was 12 to 15 in each run.

This build is not measurably faster than 0.2.0, and uses an eighth more CPU time in its two quieter runs. In them the disk had 3,500 and 4,300 flushes per second, against 2,500 to 2,900.

| This build, one run each | Seconds | Append p50 | p99 | Server cores |
| --- | --- | --- | --- | --- |
| `stall` with TLS | 13 to 19 | 6.0 | 14.1 | 12.0 |
| 150,000/s through the Kafka listener, 3 readers, no stalls | 11 to 17 | 3.5 | 9.3 | 6.2 |
| `cost` with `coalescing=always` | 20 to 34 | 11.3 | 23.5 | 2.5 |
| `cost` at 300,000/s, with entries that end where a segment is full | 12 to 17 | 4.1 | 11.1 | 6.3 |
| `light` | 8 to 13 | 2.6 | 7.5 | 2.3 |

The runs are short, so the compilers still used 0.3 to 1.1 cores. The ceiling on tmpfs was not measured again.
