# 64 Speed with Kafka clients

## Problem

[63](../decisions/63-kafka-listener.md#against-kafka) left two results open, both from runs of 15 s. With stalls, the append p99 was
31.8 ms against Kafka's 35.0. At 300,000 records/s it was 98 ms, against 8.8 with the native client, and readers fell
2.5 s behind. We expected a bottleneck in the listener. The new runs are in
[entry 237](237-runs-before-0.3.0.md#kafka-clients).

## The listener is not the bottleneck

At 300,000/s the p99 is now 13.7 ms, and 15.9 to a reader, with no change to the listener. The disk read nothing during
that run. That fits the explanation in 63, readers that left the tail cache and were paced below the append rate, but the
guest differs too, and we did not run the old commit on it. The busiest server thread used 56% of a core.

A CPU profile of the leader, on a busy machine that sustained 235,000/s of 300,000, without the compiler's threads:

| Work | Samples of 2,796 |
| --- | --- |
| Socket and wakeup system calls | 1,376 |
| Consensus, the copy into entries, and reads for lagging replicas | 935 |
| Disk writes | 309 |
| Validating and hashing the batches | 114 |
| The listener's produce path; its fetch path | 43; 19 |

Removing the listener's code altogether would save 2% of the leader's CPU, so we changed nothing. That run also filled its small
budget and refused some appends, so it shows shares and no rate.

## Wrong guesses

| Guess | Trial | Result |
| --- | --- | --- |
| The earlier run's `batch.size` of 16 MiB caused the 98 ms | 300,000/s with 1 MiB; with 16 MiB | p99 of 13.7; 13.1 ms |
| Batches above Netty's 4 MiB pool chunk pay for page faults | One producer with 12 MB batches on a busy machine, `linger.ms=200`; chunks of 4 MiB; of 32 MiB | p50 of 189; 205 ms, and 4,100; 13,600 faults/s |

A 12 MB batch takes about 90 ms there, because each stage receives all of it before the next begins. One producer with
one request in flight is therefore limited to about 130 MB/s.

## The highest rate

† marks a `batch.size` of 16 MiB and ‡ one of 3 MiB, instead of 1 MiB.

| Server | Records/s | Run | Seconds | Append p50 | p99 | p99.9 | Append to read p99 | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 300,000 | K3 | 30 | 6.2 | 13.7 | 20.3 | 15.9 | 17 | 6 |
| | 300,000 † | K4 | 20 | 6.2 | 13.1 | 21.3 | 15.0 | 16 | 3 |
| | 306,000 † | L1 | 25 | 7.7 | 22.8 | 33.8 | 25.2 | 17 | 57 |
| | 398,000 of 418,000 offered ‡ | K5 | 20 | 75 | 5,485 | 5,575 | 5,485 | 12 | 33 |

With 1 MiB writes, `fio` gave 2,092 and 2,191 MB/s on K and 1,801 on L; with 256 KiB, 1,727 to 1,970 and 1,687. L1 wrote 1,566 MB/s, 87% of
the limit, and K5 acknowledged 95% of the records that the limit allows. That left open whether a sustained rate reaches the limit.

On guest E we therefore chose the rate from `fio`, which gave 1,599 MB/s with 256 KiB and 1,550 with 1 MiB ten minutes before the run. At 290,000/s, or
1,479 MB/s, the p99 was 11.8 ms for 20 s and the readers kept up. That is 92 to 95% of the limit, and more than `fio` reached in three of its four later results.

## Overload

At 418,400/s, where the records alone need all that `fio` measured, the disk read 473 MB/s beside its writes. A replica or
reader that is more than `tail-cache-bytes` behind is served from disk, and here all five nodes share one. The producers'
buffers filled, no append failed, and the readers' latency stayed within 5 ms of the append latency at each percentile.

## Stalls

Two runs of 60 s had a p99 of 31.6 and 12.4 ms, against Kafka's 50 and 86. The first was the first run on its guest, whose
CPUs waited 220 s for the host, and its p50 was twice the usual 4 ms. The
second waited 12 s, and ran a later commit on another guest, so the host is the likely cause but was not isolated.
Both had a p99.9 of 146 ms, which fits the longest overlap of three stalls.
