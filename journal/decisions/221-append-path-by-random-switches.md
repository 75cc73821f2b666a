# Changes of the append path, switched at random

## Problem

Equal runs of `stall` differ by over 1 ms of p99, and each candidate of [130](130-append-path-counts.md) and [177](177-paced-batches.md) promised less than that. Single runs had
therefore decided nothing, and the defaults were no faster than release 0.2.0.

## Method

A trial build drew every switch anew each second, from a hash of the host's monotonic clock, so all processes agreed. Each second gave one p50, p99 and CPU time. A regression
on the switches, relative to the run's median and clipped at ±50%, gives the effect of each by itself. Every run of `stall` verified, on otherwise idle 32-core guests.
The commit "Keep the trials with random switches in history" has both builds and the scripts.

| Change, effect in % | p50 | p99 | Server CPU | Decision |
| --- | --- | --- | --- | --- |
| *Series 1: 276 seconds of 12 runs; standard error* | *1.0* | *2.2* | *1.1* | |
| Three rounds in flight instead of two | -6.2 | -3.1 | +6.6 | **Default** |
| Cumulative acknowledgements: one frame per connection and commit, encoded on the connection's loop | -3.2 | -1.1 | -1.1 | See series 2 |
| Batches paced at a sixth or a third of the round trip | +6.2 | +1.1 | +3.0 | No; the client also uses 10% more CPU |
| Followers' sockets always on other loops | +5.1 | -1.0 | +1.8 | No |
| A batch does not wake the log's loop while no round may start | +3.7 | +3.2 | -2.6 | No |
| Three ingest loops instead of two | -1.3 | +1.4 | +4.0 | No |
| Each node delays its maintenance by 10 ms times its id | -0.3 | -3.1 | -0.3 | No |
| No turn for a batch or report that changes nothing | -0.2 | -2.7 | -0.9 | Only with `coalescing` |
| Commit notices only to followers with readers | 0.0 | +0.6 | -0.9 | Only with `coalescing` |
| Followers do not copy payloads from 16 KiB | -0.2 | -0.1 | +0.7 | No |
| *Series 2: 174 seconds of 6 runs, one of them on a busy host; standard error* | *1.9* | *3.0* | *0.6* | |
| Ordinary responses, but encoded on the connection's loop | -3.4 | +0.3 | +0.3 | **Default** |
| Cumulative acknowledgements, against an even mix of that and neither | -0.3 | -0.6 | -1.0 | No: 1% of CPU does not justify a new message |
| Three rounds, again | 0.0 | -2.2 | +1.6 | |
| Delayed maintenance, again | +1.1 | -3.3 | +0.2 | |
| Fewer turns, again | -1.0 | -2.3 | +0.3 | |
| Steps of 400 bytes per unanswered batch instead of 1 KiB | +1.7 | +2.5 | +0.6 | No |
| A follower starts its write before it applies commits | +1.6 | +0.9 | 0.0 | No |
| No memory accounting per batch, as a bound for a cheaper one | +0.4 | +4.3 | +0.2 | No |

- Over both series, three rounds lower the p50 by 5% and the p99 by 3%. The second series did not confirm the p50 by itself. The default favours latency, so we accept 2 to 7% more CPU time.
- Delayed maintenance and fewer turns may each lower the p99 by 3%, but are below two standard errors even when pooled. Fewer turns also failed two scenarios of the simulator: one pins a relay, and one
  counted 29 iterations where it allows 27.
- **Pacing was our first candidate, and it lost.** The single runs of 177 had suggested a gain of 12%.

Options of the JVM cannot be switched, so series 1 had four runs of each. Starting the first compiler after 10 calls instead of 200 shortened the application of a cut from 0.5 to 0.3 ms, with p99s of 4.6 to 6.3
against 5.5 to 7.4 and once 34. It costs each start 1.7 CPU seconds, and matters only in a node's first minutes, so it is not used. All thresholds at a tenth again took a core more ([132](132-early-compilation.md)).

## What the slowest appends meet

Series 2 also traced events. Each of the slowest 2% of milliseconds is assigned to the first row that it overlaps, in the five runs on a quiet host.

| Event | Share of the slowest, % | Share of all, % |
| --- | --- | --- |
| A collection in the load generator; in the leader | 4 to 10; 2 to 4 | 0.5; 0.3 |
| A loop of the leader takes 0.9 ms, mostly without a processor | 2 to 10 | 0.5 to 1.9 |
| The same in the load generator | 15 to 25 | 7 to 9 |
| Three replicas at once have a write of 1.5 ms or an iteration of 0.9 ms | 21 to 45 | 4 to 7 |
| A cut, a segment start or a request | 6 to 14 | 6 |
| Another long iteration of the leader | 3 to 8 | 6 to 11 |
| None | 7 to 19 | |

The two largest terms belong to the one machine: five replicas share a disk, and all clients share a JVM. Collections alone cover 0.8% of the time, and an append that meets one exceeds 4 ms, so the
target of a p99 of 4 ms leaves 0.2% for everything else. We had blamed uncompiled code on the leader's loop ([175](175-append-timeline.md)), but planning and applying a cut take only 0.1 and 0.5 ms on a quiet guest.

## A new leader

A producer's connection moved to the log's loop unless that had been half busy in the last 50 ms. A new leader's loop had been a follower's, so it took all 60 connections together with their backlog.
A connection now starts on an ingest loop, and moves after a quiet second. Three runs of `peak` had 54 elections, nearly all transfers 1.6 s apart:

| Slowest append, ms | Elections | Median | Range | At most 25 |
| --- | --- | --- | --- | --- |
| Connections start on the log's loop | 26 | 30 | 18 to 90 | 9 |
| **They start on ingest loops** | 28 | 21 | 10 to 51 | 20 |

The first transfer of each run took 75, 90 and, with the change, 51; 24 to 35 of that passed before the first round. Later ones, in compiled code, need about 10 for that. Moving a follower's socket
to another loop once 400 kB wait in it, which [172](172-transfer-pause-and-backlog.md) had proposed, gained nothing.

## Other rows, one run each

| Run | Result |
| --- | --- |
| `light`, seconds 20 to 45 | p50 1.33 ms on 0.75 cores. Fewer turns and fewer notices showed no gain |
| `cost` with `coalescing=always`, seconds 20 to 40 | 13.7 CPU seconds per million, with iterations of 2 and 4 ms mixed. The longer ones saved 8% (±7) and raised the p50 by 38%, so 2 ms stay |
| `cost` on tmpfs at 600,000 and 900,000/s, seconds 15 to 22 | Both overloaded and incomplete, at 515,000 and 428,000/s. The busiest thread was a loop of the load generator's readers, at 0.84 cores, and the log's loops had 0.62 to 0.76. An earlier commit held 600,000/s after a longer warm-up ([25](25-append-path.md)); the two were not compared |
