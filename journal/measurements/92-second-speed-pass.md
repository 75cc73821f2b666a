# The second speed pass: new workloads, and the slowest 2% of `peak`

## Workloads that nothing was tuned to

We expected a cliff with tiny or huge records, or under overload, and found none. One run each at `9fabed7`, on a 32-core guest:

| Workload | p50 / p99, ms | Remark |
| --- | --- | --- |
| `small-records` | 4.1 / 14.3 | A busy host |
| `large-records` | 8.1 / 18.7 | |
| `mixed-records` | 3.6 / 16.3 | |
| `dominant-producer` | 2.0 / 7.2 | A lower p50 than `peak`, with the same bytes |
| `bursts` | 6.3 / 23 | The first burst switched the log to relaying for good; see [30](../decisions/30-relay-after-bursts.md) |
| `slow-readers` | 3.9 / 14.4 | |
| `everything` | 3.1 / 12.5 | |
| `overload` | | The backlog drained at the disk's bandwidth, without an election, in 816 MiB |

The worst gap on the main job was therefore still `peak` itself.

## What coincides with the slowest appends

[25](../decisions/25-append-path.md) had percentiles per stage, and no stage stood out. This time every process recorded each write, flush,
event-loop step and queue wait above 1.2 ms with its start and end, and we intersected those intervals with the first 5 ms of
each sampled append. The run had a p50 of 2.6 ms and a p99 of 7.1 ms.

| Event | Overlaps the slowest 2% | Overlaps any append | p99 without those appends |
| --- | --- | --- | --- |
| A segment start or its maintenance | 64% | 11% | 5.9 |
| A slow `drain` on any node | 46% | 3% | |
| A slow write or flush | 15%, 25% | 2%, 4% | 6.7 |
| A pause of the client's or the leader's JVM | 11%, 5% | under 1% | 6.8 |

Collections, which we had suspected, hardly matter. Segment starts do, because all five replicas start one at the same entry, so
the majority hides nothing. With a 2 GiB disk that happens five times a second. CPU time on the event loop, as medians on a loaded machine:

| Step | ms |
| --- | --- |
| Encoding the state checkpoint: 512 remembered responses and up to 32 decisions | 1.24 |
| Logging `SEGMENTS_DELETED` | 0.56 |
| Applying one command | 0.35 |

The event loop now only copies the state's lists, and the maintenance queue encodes them. The first draft shared the mutable batch
windows of Kafka producers with that copy, which would have stored a checkpoint from the future; reading the classes found it, and
each part of the state now has a test that a capture ignores later changes. Replica events are logged through a queue. That also
removes a write to the log file from the event loop, where a stalled disk could have delayed heartbeats.

## Waiting in the client

The lower p50 of `dominant-producer` pointed at the quiet producers, whose records wait for an answer to the previous batch.
Runs of 14 s after 22 s of warm-up, in this order on one guest. "Steal" is the seconds that its CPUs waited for the host.

| Code | Bytes per unanswered batch | Rounds in flight | p50 | p99 | CPU s per million | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| With the changes above and [30](../decisions/30-relay-after-bursts.md) | 4 KiB | 2 | 3.03 | 7.6 | 34 | 10 |
| `9fabed7` | 4 KiB | 2 | 3.51 | 10.7 | 33 | 2 |
| With the changes | 1 KiB | 2 | 2.28 | 5.4 | 38 | 3 |
| | 4 KiB | 2 | 2.82 | 29 | 36 | 5 |
| | 2 KiB | 3 | 2.58 | 7.1 | 39 | 34 |
| | 2 KiB | 2 | 2.40 | 6.4 | 38 | 3 |

We chose 1 KiB: latency is the main goal, and the goal for cost is out of reach either way. The fourth run had one delay of 130 ms,
whose cause we did not find. The gains of the deferred encoding, the log queue and the relay rule were measured only together.

Not tried: starting the maintenance of each replica at another time. It would help with a disk per replica, but five replicas on
one file system would only disturb each other for longer.

## The final runs

[entry 237](237-runs-before-0.3.0.md#one-machine) has them. With a quiet host, `peak` improved from about 7.3 to about 6 ms and `stall` from 6.7 or 8.1
to between 5.2 and 6.6 ms. Two of the first three `stall` runs met a much busier host than any below and missed the goal; we then ran three more on another guest. A second `peak` run had
a delay of about 120 ms. On separate machines the smaller batches are probably slower ([98](98-separate-machines-again.md)), so the step
should follow the round trip. The runs at `1e36388`, before this pass, were:

| Workload | Server | Run | Append p50 | p99 | p99.9 | Append to read p99 | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stall` | Tidemark | A3 | 4.3 | 10.5 | 63 | 13.6 | 30 | 41 |
| | | A8 | 2.8 | 8.1 | 65 | 10.4 | 33 | 3 |
| | | A12 | 2.4 | 6.7 | 59 | 8.8 | 33 | 1 |
| | Baseline | A10 | 4.2 | 85 | 121 | 92 | 42 | 10 |
| | Kafka, no fsync | A7 | 9.5 | 101 | 159 | 114 | 45 | 4 |
| | Kafka, fsync | A9 | 372 | 943 | 1,156 | 1,170 | 24 | 0 |
| `peak` | Tidemark | A1 | 4.0 | 11.1 | 16.3 | 14.3 | 32 | 57 |
| | | A6 | 3.1 | 8.1 | 13.9 | 10.4 | 32 | 12 |
| | | A11 | 2.6 | 7.3 | 10.0 | 9.6 | 33 | 1 |
| | Baseline | A5 | 7.2 | 101 | 164 | 107 | 38 | 191 |
| | Kafka, no fsync | A2 | 15.2 | 130 | 213 | 150 | 47 | 176 |
| | | B6 | 8.4 | 103 | 180 | 117 | 46 | 2 |
| | Kafka, fsync | A4 | 316 | 795 | 915 | 3,955 | 25 | 70 |
| | | B7 | 247 | 470 | 563 | 1,516 | 24 | 1 |
| `stall-two` | Tidemark | A14 | 2.8 | 8.2 | 14.3 | 10.4 | 32 | 1 |
| `cost` | Tidemark | A15 | 2.2 | 6.4 | 10.8 | 8.2 | 30 | 1 |
| `light` | Tidemark | A16 | 1.63 | 5.7 | 11.1 | 7.3 | | 0 |

## A test that depended on timing

`ProcessFaultsIT` twice failed `SUFFICIENT_EVIDENCE`: the quiet log's producers paused, or waited for a new session, throughout an outage of
0.6 s. Resuming the load during an outage was not enough. A producer now keeps a session open and appends once the majority is down. The
verdicts are unchanged.
