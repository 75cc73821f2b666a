# Fan-out to 120 readers

## Problem

`fan-out` (30,000/s, 120 readers, 3.6 GB/s) had an append p99 of 12.0 ms against a target of 10, and nobody knew the
limit of loopback TCP with many streams.

## Roofline

`bench/loopback-limit.c` on the idle 32-core guest, with threads that only send or receive, 3 s each:

| Streams, message size | `write` from a shared buffer | `sendfile` from memory |
| --- | --- | --- |
| 12, 256 KiB | 18.3 GB/s on 16 cores | 19.2 GB/s on 18 cores |
| 120, 64 KiB | 21.0 GB/s on 28 cores | 35.8 GB/s on 30 cores |
| 120, 1 MiB | 19.8 GB/s on 26 cores | 39.9 GB/s on 28 cores |

So the two kernel copies of 18 GB/s alone take three quarters of this machine, before any record is appended or verified.

## Trials

22 s runs with 12 s of warm-up, **one run each**. Latencies are in ms, CPU in cores. The benchmark's readers had shared six
event loops with its producers; all trials give them 20 of their own.

| # | Rate | Change | Append p50 / p99 | Delivery p99 | Nodes | Benchmark |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 30,000 | A push for every commit | 5.1 / 10.3 | 12.2 | 7.8 | 10.5 |
| 2 | 30,000 | Pushes coalesced for 2 ms | 4.0 / 9.1 | 12.2 | 7.0 | 9.4 |
| 3 | 30,000 | Coalesced for 8 ms | 3.5 / 8.2 | 15.7 | 5.9 | 6.7 |
| 4 | 75,000 | Coalesced for 8 ms | 6.8 / 19.7 | 37 | 9.2 | 12.4 |
| 5 † | 75,000 | 0.25 ms per reader within 2 to 8 ms, or 512 KiB (**chosen**) | 14.4 / 45 | 67 | 9.3 | 10.9 |
| 6 † | 75,000 | 5 with `sendfile` | 6.3 / 16.4 | 27 | 8.0 | 10.8 |
| 7 † | 75,000 | 5 with no reader on the log's own event loop | 15.0 / 45 | 133 | 9.0 | 11.1 |
| 8 † | 75,000 | 5 with 192 KiB | 10.2 / 41 | 67 | 9.0 | 11.6 |
| 9 | 75,000 | 5 with the readers' threads at nice 19 | 6.8 / 36 | 70 | 9.0 | 12.0 |
| 10 | 120,000 | 9 | 156 / 316 | 9,249 | 11.3 | 14.4 |
| 11 | 120,000 | 9 with `sendfile` | 63 / 149 | 8,552 | 11.4 | 14.2 |

† The guest waited for its host's CPUs for about 1.7 cores on average, so compare the CPU columns and not the latencies.
The p99 of trial 9 comes from one second; the others were between 12 and 17 ms.

**Coalescing** for 8 ms saves 31% of all CPU against a push per commit, and 2 ms of append p99, for 3.5 ms of delivery p99.
Few readers gain nothing from that, so the interval follows their number.

**`sendfile`** (commit `0a12af0`) copies each push once into a file in memory, since segments are written with
`O_DIRECT` and hold frame headers between the batches. It saved 14% of the nodes' CPU, far from the factor of two in the
table above, and did not raise the rate at which readers fall behind: 11.0 against 11.2 GB/s. It cannot be combined with
TLS, which every listener beyond loopback uses by default, so it stays in history.

Trials 7 and 9 tested the guesses that readers delay replication on the log's loop, or the nodes' threads in the
scheduler. Neither showed a gain.

## What limits it

At saturation the nodes use 11 cores, the readers' event loops 7 (4.5 in the kernel) and their verification 6, with no
thread above two thirds of a core. Apart from wakeups, a profile of the readers shows the kernel's copy, the client's CRC-32C of each batch
and the benchmark's CRC-32C of each record; record parsing is a small part and allocates nothing. The machine is the limit,
and more than half of its load is the readers, which a deployment runs elsewhere.

`io_uring` was not tried.

With the chosen coalescing and the append path of that day, 60 s runs gave an append p99 of 6.5 ms at 30,000/s and 8.4 ms at
50,000/s, with a delivery p99 of 13.6 and 15.8 ms.
