# 304 Where the main job's time goes

Commit `c492e6f9`. **This is a tenth of the full rate, on one machine;** no cluster of machines was available. All 26 hosts of the job ran as network namespaces on one otherwise idle 32-core guest, with one disk:
5 nodes, 6 hosts with 60 producers, and 15 hosts with a proxy and 8 readers each. The load was 15,000 appends/s of about 1 KB, on links of 56 MB/s per host and 6 to 13 MB/s per pair, without added delay. Each node's flushes stalled for
300 ms about every 5 s. Three seeds ran for 15 s of warm-up and 30 s of measurement, and all verified. Commas separate them.

## Method

A sampler read each thread's running and runnable time from `/proc/PID/task/*/schedstat`, each link's bytes from `tc`, and the nodes' flush histograms, at the start of the measurement and after 90% of it.
A host has finished when its client process has exited. That includes about 0.3 s for the exit of a JVM, judging by the usual producer, and a reader learns the final offset only after all producers have exited.

## The table

| Question | Measured | Limit, and how it was counted |
| --- | --- | --- |
| Time for 30 s of load, until the last reader has finished | 30.75, 31.39, 31.32 s | 30 s, since the load is offered at a fixed rate. The links could carry it in 8.8 s: each reader host receives 16.4 of 56 MB/s |
| Producer hosts finished, after the load's end: half; 90%, which is the last of six | 0.39, 0.39, 0.39 s; 0.53, 0.39, 0.41 s | 0 |
| Reader hosts: half; 90%; last | 0.74, 0.74, 0.74 s; 0.74, 0.78, 0.74 s; 0.75, 1.39, 1.32 s | 0. The long tail is 0.01, 0.61 and 0.58 s |
| One append: median; slowest 1% | 4.5, 4.7, 5.6 ms; 21, 28, 22 ms | About 1 ms, the median flush. A majority avoids a stall unless three disks have one |
| From an append to its delivery: median; slowest 1% | 17, 18, 21 ms; 60, 73, 61 ms | The same, as the links have no delay |

| Role | Computing, cores | Its busiest thread: running; waiting for a core; asleep | Sending: own link; busiest pair | On disk |
| --- | --- | --- | --- | --- |
| Leader | 1.4 to 1.5, half in the kernel | 53 to 56%; 34 to 36%; about 11% | 36 to 37%; 64 to 77% | 1,340 to 1,500 flushes/s; 92 to 93% take under 4 ms, and 5% wait for a stall |
| Follower | 0.72 to 0.76 | 38 to 42%; 25 to 27%; about 34% | 30 to 31%; 43 to 48% | 830 to 950 flushes/s, with a mean of 10 ms as on the leader |
| Proxy | 0.79 to 0.81 | 34 to 36%; 30 to 36%; about 32% | 27%; 17% | None |
| Producer host | 0.43 to 0.45 | 8%; 5 to 6%; about 86% | 5%; 29 to 35% | None |
| Eight readers | 0.28 to 0.29 | 2 to 3%; 2 to 3%; about 95% | As their proxy | None |

These are means over the hosts of a role. Threads, links and disks work at once, so the shares do not add up across columns. What a sleeping thread waited for was not sampled.

## Why the last ones were last

- **Among the hosts, none stands out.** Their median appends are equal, and their delivery p99 differ by at most 12 ms within a run. The one reader host that exited 0.6 s late in two runs was a different one each time, and in the run whose
  latencies I read by host, its own were ordinary. Its cause was not found.
- **Single requests are late because threads wait for a core.** The busiest thread of the leader, of a follower and of a proxy waits 0.6 to 1.1 times as long as it runs, although 8 of the 32 cores are idle on average. Why the kernel
  leaves them idle is unexplained; the host took 0.4 to 1.5 cores. The leader's own time from a batch's arrival to its acknowledgement averages 3.7 to 4.2 ms.
- The proxies take 12 of the 23 busy cores, for 15 times 16 MB/s.

## Beyond that rate

One run each, with the links scaled as the rate is.

| Offered | Result | Achieved | Append p50; p99 | Busy cores |
| --- | --- | --- | --- | --- |
| 30,000/s | **Incomplete:** one producer failed with `OVERLOADED` | 23,616/s | 6.7; 28 ms | 24 |
| 45,000/s | **Incomplete:** three failed | 27,380/s | 7.5; 37 ms | 24 |

The missing rates equal those of the busiest one and three producers, so they had failed during the warm-up. The other producers were served, and the readers kept up.

## What stands in the way

The median append takes about five times its limit, and a delivery about twenty times. The CPU time hardly grows from 15,000 to 27,000 appends/s, so it is spent per message and wakeup, not per byte. Fewer messages between the proxies
would free the most. A machine that 26 hosts share cannot show the tail of separate machines; [entry 207](207-full-job-for-ten-minutes.md) has that. No speed work followed.
