# What the fixes of format 4 cost

`tidemark bench --workload workloads/stall.json` ran three times each for release 0.3.0 (`64a2c9ed`) and for `ef80b2a8`, alternately, on one 32-core virtual machine that ran
nothing else. Its processors waited at most 6 s per run for the host's. All six runs verified at 150,000 appends/s.

| Commit | Append p99, ms | Server CPU, s per million records | Largest resident memory of a node, MiB |
| --- | --- | --- | --- |
| `64a2c9ed` | 8.8, 5.7, 5.2 | 39.8, 38.9, 38.8 | 1,088, 1,044, 1,048 |
| `ef80b2a8` | 8.9, 5.9, 5.6 | 40.4, 39.1, 38.5 | 1,077, 1,059, 1,033 |

The differences are within the spread of the release's own runs.

An earlier series on a busy host says less. Its processors waited 128 to 657 s per run of the release, which verified three times, and 772, 279 and 81 s for `ef80b2a8`.
The first of those ended as `incomplete`, and the other two verified. Latencies and the cause of that result were not kept.

The full job on emulated machines, with read proxies and seed 1, gave no usable comparison either. Only the first of six alternating runs verified, one of the release with 330 s of such waiting.
The other two of the release and all three of `511cfd45` waited 1,050 to 1,829 s, and ended as `incomplete` without a violation. One run of `511cfd45` on another, idle machine verified at
15,000 appends/s, with an append p99 of 22 ms and a delivery p99 of 68 ms. Repeat the comparison.

`stall` has no archive, shards or Kafka clients. The file of each [bug](../README.md#bugs) names the costs of those fixes, which are mostly in availability.

## At `c492e6f9`

Each run was `stall` and then the emulated job with proxies and seed 1, alternately on one 32-core virtual machine. The host starved the first three runs. Times are in ms.

| Commit | Wait for the host, s | `stall`: p99; CPU s per million | Emulated job: result; append p99; delivery p99 |
| --- | --- | --- | --- |
| `64a2c9ed` | 1,522 | 156; 43.5 | Incomplete; 26,083; 33,161 |
| `c492e6f9` | 1,221 | **No result;** its error was not kept | Verified; 528; 877 |
| `64a2c9ed` | 1,416 | 5,460; 42.2 | Incomplete; 258; 512 |
| `c492e6f9` | 55 | 10.6; 39.3 | Verified; 22.7; 54.5 |
| `64a2c9ed` | 169 | 14.8; 38.6 | Verified; 38.1; 100.9 |
| `c492e6f9` | 48 | 12.5; 39.7 | Verified; 18.0; 57.6 |

The last three runs show about 2% more CPU time in `stall`, against a single run of the release. The waits differ too much to compare the latencies.

## At `70418313`

The same two workloads, alternately on one 32-core virtual machine, each emulated job with a random seed. Every `stall` run exited with 0, and every emulated job verified.

| Commit | Wait for the host, s | `stall`: p50; p99; p99.9, ms | Host CPU time of both, s |
| --- | --- | --- | --- |
| `64a2c9ed` | 41 | 3.0; 9.4; 57 | 2,540 |
| `70418313` | 13 | 2.3; 6.5; 48 | 2,401 |
| `64a2c9ed` | 39 | 2.3; 6.5; 56 | 2,368 |
| `70418313` | 4 | 2.3; 6.7; 62 | 2,384 |
| `64a2c9ed` | 3 | 2.1; 5.9; 53 | 2,370 |
| `70418313` | 4 | 2.0; 5.2; 56 | 2,358 |

No cost shows beyond the spread. My command cut off the emulated job's latencies, so those are not compared.

## At `2570802f`

The same two workloads, alternately on one 32-core virtual machine, the emulated job with seed 1. All twelve runs verified. Times are in ms.

| Commit | Wait for the host, s | `stall`: append p99; delivery p99; CPU s per million | Emulated job: append p99; delivery p99 |
| --- | --- | --- | --- |
| `64a2c9ed` | 29 | 7.0; 10.6; 42.9 | 28.9; 123.9 |
| `2570802f` | 11 | 6.1; 14.8; 39.3 | 35.1; 90.6 |
| `64a2c9ed` | 5 | 5.2; 7.5; 38.7 | 17.5; 64.0 |
| `2570802f` | 3 | 5.7; 8.0; 39.0 | 18.9; 67.6 |
| `64a2c9ed` | 9 | 5.2; 7.4; 38.0 | 24.8; 64.8 |
| `2570802f` | 30 | 5.9; 8.3; 39.1 | 26.2; 64.5 |

Each median is within the release's range. Still, the emulated job's append p99 and the delivery p99 of `stall` are higher in all three pairs, by 6 to 40%, and three pairs cannot exclude a small cost.
