# Cheap deliveries

## Problem

At a tenth of the rate, the full job on one machine kept about 21 of 32 cores busy. In `fan-out` at 60,000/s, the append p99 was 61 and 63 ms, and some readers were 5 s late.

Every figure below is from one run on an otherwise idle 32-core guest, unless it says otherwise. The guest often waited for its host, so trust the cores more than the latencies.

## Where the time went

Cores by thread, with 15 proxies and 120 readers on limited links:

| Compilers | Optimizing compiler, seconds 15 to 27 | Proxies' event loops and wakeups/s, seconds 27 to 39 | Append p50 / p99, ms | Delivery p99, ms | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| Default | 6.7 | 8.0; 55,000, still catching up | 56 / 803 | 5,898 | 215 |
| Only C1 in proxies | 1.5 | 11.7; 76,000 | 4.8 / 33 | 115 | 25 |
| Also in nodes | 1.4 | 11.6; 65,000 | 21 / 250 | 397 | 77 |
| In every JVM | 0 | 11.1; 68,000 | 17 / 42 | 80 | 13 |

Garbage collection took under 0.1 cores. We had guessed at checksums and copies, but the cost follows the messages: each push of a replica becomes a message between every
pair of proxies. In `fan-out`, each follower spent 1.15 cores in Java code, as each reader got its own view of each entry.

## Changes

| Change | Gain |
| --- | --- |
| Proxies run without the optimizing compiler. C1 has the CRC-32C intrinsic too: 11 against 14 GB/s | About 10 CPU seconds per proxy in its first minute. JSON and decompression on a proxy were not measured, and are probably slower |
| **Removed again:** a source with striped readers pushes every 8 ms instead of 2 | Together with flat trees: 25,000 wakeups/s instead of 76,000, but still 9.7 cores instead of 11.7. That raised the worst lag in `StripedReadTest` to 27 ms, above its limit of 20, and with 4 ms `ProxyRecoveryTest` failed. The commit before "Push stripes as often as other records again" has it |
| From four readers on, a push joins its entries into buffers of 256 KiB | Together with the next row: 7.9 instead of 13.6 cores for the nodes of `fan-out`. `writev` is now 43% of a follower's time |
| A chunk that several readers wait for is charged once, and a push may overdraw the quota up to twice its size | Paused readers no longer delay current ones. An overdraft starts the check for stalled readers, as a waiting reader does |

## Against the loopback limit

| Case | GB/s | Cores | Cores per GB/s |
| --- | --- | --- | --- |
| `bench/loopback-limit.c`, 8 streams | 25.5 | 12.1 | 0.47 |
| A proxy and 8 readers at 150,000/s | 1.24 | Proxy 1.19, clients' event loops 0.65 | 1.5 |
| `bench/loopback-limit.c`, 120 streams | 20.3 | 25.5 | 1.26 |
| `fan-out` at 60,000/s with stalls | 7.4 | Nodes' event loops 6.8 with the appends, clients' 4.9 | 1.6 |

The readers' own threads, which verify every record, add 0.55 cores per GB/s in both.

## Not met

`fan-out` at 60,000/s with stalls had an append p99 of 28 and 134 ms against a target of 6, and a delivery p99 of 91 ms and 12 s against 20. The guest waited 79 and 212 s
for its host. In the second run, readers fell behind the cache. They may have started stripes, which cost a copy per reader and gain nothing when the processors are the limit.

The proxies still take 0.6 cores each at 15 MB/s. Two thirds of that is their first event loop, whose profile is flat: system calls are a quarter, and copies 8%. The next step
is fewer messages, by fewer parents per proxy. That figure is with the interval of 8 ms; without it, it was not measured again.

## Hundreds of paused readers

A log took 20 MB/s, and one current Java reader followed it on a proxy. Within 16 s, 400 Kafka connections each sent six fetches of 4 MiB at a different older offset, and read
no answer. One run each, on a loaded machine:

| Version | Slowest delivery to the current reader, ms | Peak RSS, MiB | `OutOfDirectMemoryError` |
| --- | --- | --- | --- |
| Before these changes | 1,551 | 477 | Probably: three errors were logged, and not read |
| **With them** | 418 | 468 | At least three, each of which closed a connection to a node |
| With them, and half the quota for readers | 12,789 | 446 | None |

This is an open bug. The likely cause is memory that no quota counts: a slice keeps a whole socket buffer of a backlog cursor allocated, and pinned buffers fragment the pool.
A smaller quota is no fix, probably because a current reader that misses one push then waits behind all paused ones.

## Shared disk reads

One node with a log of 405 MB, on a loaded machine.

| Readers | MB read from the disk |
| --- | --- |
| One | 510 and 594 |
| 16 that start together at the floor | 589 |
| 16, each 1 MB after the previous | 668 |
| 16, each 10 MB after the previous | 1,177 |
| 120 that start together at the floor | 3,991 |
| 16 command-line processes, which start seconds apart | 7,618 |
| kcat with fetches of 16 KiB, which stops after 50 MB and prefetches up to 64 MB more | 112 |

Readers share while they stay within the 16 MiB of `RecentReads`. A disk that keeps up does not make them converge.
