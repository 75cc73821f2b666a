# 237 Runs up to commit `355f25ac`

The runs behind [Performance](../../docs/performance.md), and their predecessors. The goals are those of their time. Entries [162](162-scale-rows.md) and
[205](205-rows-on-one-machine.md) have later runs of some rows.

Unless a section says otherwise, runs use default settings and real flushes, keep retention running, and verify every answer.
Times are in ms from the intended send time. [benchmark.md](../../docs/reference/benchmark.md) describes the workloads.

## Goals

The table summarizes the sections below, which list every run. An empty cell was not measured. The baseline is commit `3a1824b`.

| Workload | Goal | Tidemark | Status | Kafka, no fsync | Kafka, fsync | Baseline | Hardware limit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [`stall`](#one-machine): 150,000/s, every disk stalls | p99 of 10, and at most twice that of `peak`; no election | 5.2 to 8.6; 11, 17 and 21 on a busy host; no election | Met in five runs of eight | 89 | 2,467 | 30 | |
| [`stall-two`](#one-machine) | p99.9 of 25 | 31 | **Missed** in one run, with a busy host | | | | |
| [`peak`](#one-machine): no stalls | p50 of 2, p99 of 5 | 2.4 to 2.8; 5.7, 6.5, 9.5, 69 | **Missed** | 8.7; 83 | 247 to 316; 470 to 795 (guests A, B) | 4.7; 69 | 0.5 to 0.7 per flush |
| | A quarter of the p99 of Kafka without fsync; p99 of 15 to a reader | A twelfth or less; 8.5, 9.1, 90 | Met in two runs of three on guest C | To a reader: 107 | | 74 | |
| [`light`](#one-machine): 200/s | p50 of 1.5 times a flush and two round trips | 2.4, or about 3 times | **Missed** | 4.0 | 12.6 | 2.6 | 0.8 |
| [Ceiling](#ceiling), one disk | p99 of 10 at 80% of the disk's bandwidth | 9.5 at 360,000/s | Met in one run | Below 150,000/s | Below 150,000/s | Below 150,000/s | 1.6 to 1.7 GB/s by `fio`; the run wrote 1.8 |
| [Ceiling](#ceiling), tmpfs | p99 of 10 at 600,000/s | 8.1 | Met | | | | |
| [`cost`](#one-machine) | 8 CPU seconds per million records | 34 | **Missed** | [36](#kafka-clients) | [16 at 180,000/s](#kafka-clients) | 35 | 5 to 6, estimated |
| [`fan-out`](#fan-out): 120 readers | At 30,000/s, p99 of 10, and of 25 to a reader | 5.8; 13.0 | Met, with stalls too | 206; 254 | 658; 740 | 19; 23 | |
| | Deliver 70% of the network's limit | 6 GB/s at those latencies, 11 at most | **Missed** | | | | 21 GB/s |
| [`catch-up`](#catch-up) | 3 times the append rate; twice the p99 of `peak` | Reader 2.0 times, replica 1.2; p99 of 8 to 251 by second | **Missed** | p99 2,451 | p99 3,584 | | The goal needs 1.95 GB/s of about 1.45 |
| [`failover`](#failover) | Slowest append of 250 after a kill | 281 to 322 | **Missed** | 7,188 | 9,748 | 389 | |
| | 750 after a pause; a partition | 430, 537; 545 | Met | 4,821 (pause) | 10,142 (pause) | 705 (pause) | |
| | 50 in a planned transfer | 31, 39, 50, 51, 69, 69 | Met in three transfers of six | | | | |
| | 100 in a rolling restart, and no failed append | 52, 69; 66 and 129 at an earlier commit; none failed | Met in three runs of four | | | | |
| | The latency of `peak` with a rack down; at twice the rate | p99 per second of 5.6 to 12.9; up to 2,507 | Rack: as `peak`. Burst: **missed** | | | | The burst needs 1.5 GB/s of 1.2 to 1.6 |
| [Separate machines](#separate-machines) | p99 of 20 at 40,000/s | 28, 52 | **Missed** on shared hosts | 3,854 | 771 | | |
| | 150,000/s at a p99 of 50 | 40 to 171, or overloaded | Met with one leader of five | | | | p99 of 44 |
| [`many-logs`](#many-logs): 500 logs | 3 times the p99 of `peak`, in quiet logs too | 57 until the disk stalled; 64 on tmpfs | **Missed** | | | | 1.2 to 1.6 GB/s; the run wrote 0.8 |
| [1,000 nodes](#many-nodes) | Controller below one core; idle node at 1% of a core | 13%; 0.8% | Met in one run | | | | |
| | 90% of the throughput per node of 10 nodes; writable 2 s after a rack's loss | 86%; 4.9 and 6.2 s idle, 42 s under load | **Missed** | | | | |
| [`archive`](#archive) | Lag of 15 s; restore in 30 s; p99 within 20% of `peak` | 4.8 s; 2.6 s; 6.0 to 7.7, and 13 on a busy host | Met; the p99 in four runs of six | | | | |
| | 256 MiB more memory; a cold reader gets 80% of the store | 134 to 335 MiB; 0.7 to 1.1 GB/s | **Missed** | | | | 10 to 33 GB/s, in memory |
| [A 4 TB log](#log-size) | Restart in 5 s with 1 GiB of heap | About 4 s and 15 MiB | Met by extrapolation | | | | |

| Miss | Bottleneck | What was tried |
| --- | --- | --- |
| `peak` | Of a p50 of 2.3, the write and flush take 0.5, waiting for a batch and a round 0.8, and sockets and thread wakeups 1.0. On tmpfs the p99 is still 6 | [Timeline](../decisions/175-append-timeline.md), [io_uring](../decisions/176-async-writes.md), [paced batches](../decisions/177-paced-batches.md) |
| `stall`, `stall-two` | As `peak`, and a busy host. Most appends near the p99 overlap a segment start, a cut or a garbage collection | [Timeline](../decisions/175-append-timeline.md) |
| `light` | After a busy period the p50 is 1.7: 0.55 for the disk, and most of the rest for six wakeups of idle virtual CPUs. Before it, the compilers use 0.8 cores | [Timeline](../decisions/175-append-timeline.md) |
| `cost` | Two thirds are wakeups and system calls, per round and per request. `coalescing=always` removes most of them, for 16 to 17 seconds per million at a p50 of 11; the rest is mainly copying | [Cost per record](../decisions/178-cost-per-record.md) |
| `fan-out` | CPU, of which the readers on the same machine use more than half | [Fan-out](40-fan-out.md) |
| `catch-up` | The one disk, which five replicas share. The reads yield to the appends | [Background reads](../decisions/171-background-reads.md) |
| Transfer, pause | The new leader's event loop, which writes four copies of the backlog; after a pause, the disk and the fair order of sessions | [Timelines](../decisions/172-transfer-pause-and-backlog.md) |
| Burst | The one disk, which also serves two replicas that are catching up | [Earlier runs](93-comparison-runs.md#failover) |
| Rolling restart | The run that missed had a busy host, and one election took 61 ms | [Warm-up and standby connections](../decisions/29-warm-up-and-standby-connections.md) |
| Separate machines | Five trips through the network, and the leader's machine | [Route planner](../decisions/110-route-planner.md), [runs](165-append-latency-between-machines.md) |
| `many-logs` | A fixed CPU cost per entry; pauses of the garbage collectors; writes to new blocks | [Shared segments](../decisions/180-shared-segments.md), [batches](../decisions/181-one-message-per-link.md), [profile](60-many-logs-profile.md), [overload](61-many-logs-under-overload.md) |
| 1,000 nodes | After a rack's loss, leaders on saturated machines lose their majority, and the new elections keep those machines saturated. The cause of the higher CPU per record was not isolated | [1,000 nodes](83-thousand-nodes.md), [overload](../decisions/86-overload-after-rack-loss.md), [later changes](../decisions/88-election-storm.md) |

## Method

Five nodes and the load generator share a KVM guest with 32 AMD EPYC cores and one virtio disk (ext4, mounted with `discard`).
A run's name is its guest and its position in that guest's sequence. Guests A and B ran commit `1e36388`, C and D `86c60e2`, and E
`ed37edb` (up to E5: `5f12b6c`). The hosts have other tenants: "steal" is the seconds that the guest's CPUs waited for the host during a run.
"CPU" is the servers' CPU seconds per million records.

```sh
bin/tidemark bench --workload workloads/stall.json --latency-file stall.jsonl
bin/tidemark bench --workload workloads/failover.json --latency-file failover.jsonl
bench/plot-latency --first-second 20 --panel stall stall.jsonl --panel failover failover.jsonl 22:transfer 28:kill >latency.svg

fio --name=limit --directory=/var/tmp --rw=write --direct=1 --fdatasync=1 --refill_buffers --overwrite=1 --time_based \
  --group_reporting --bs=256k --numjobs=5 --size=512m --runtime=4   # for light: --bs=4k --numjobs=1 --thinktime=5ms
sockperf ping-pong --tcp -i 127.0.0.1 -m 1000 --full-rtt --mps 200   # against sockperf server --tcp -i 127.0.0.1
```

| Hardware limit | Guest A | Guest B | Guest C, twice | Guest E: E1, E7, E19 |
| --- | --- | --- | --- | --- |
| Five writers, flushed writes of 256 KiB, MB/s | 1,422 | 2,054 | 1,560, 1,624 | 1,599, 1,206, 1,277 |
| The same with 1 MiB | 1,514 | 2,274 | 1,684, 1,599 | 1,550, 1,504, 1,347 |
| One of those 256 KiB writes and its flush, sum of the medians | 0.72 | 0.52 | | 0.72, 0.96, 0.89 |
| A 4 KiB write and its flush, 200 times a second | 0.25 | | | 0.59 |
| Loopback round trip, 200 times a second | 0.11 | | | |

**Kafka** 4.4.0 ran in turn with Tidemark, as five KRaft brokers in three racks with 4 GiB of heap each: one partition with five
replicas, `min.insync.replicas=3`, fetching from followers, 128 MiB segments and 512 MiB of retention. Without fsync, its default,
it acknowledges data that is not on disk. With fsync it has `log.flush.interval.messages=1`, preallocated segments, 1 GiB of retention on
guests E and K, and from 150,000/s a `batch.size` of 16 MiB; on guests C and K, those runs skipped the final second read. An open-loop generator
built on kafka-clients, which is not part of this repository, read the same workload files and verified the records. Its producers had
`linger.ms=0` and one request in flight. Kafka's stalls had the same length and frequency, at other times.

## One machine

![Append latency per second through disk stalls, and through leader changes, a rack outage and a burst](237-latency.svg)

The first 20 s of a run are warm-up. Tidemark's `stall` runs last 60 s, `light` 28 s, and the others 32 to 40 s.

| Workload | Server | Run | Append p50 | p99 | p99.9 | Append to read p99 | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `stall` | Tidemark | C1 | 3.7 | 17.1 | 67 | 21.4 | 38 | 94 |
| | | C5 | 5.8 | 21.3 | 67 | 26.7 | 33 | 133 |
| | | C10 | 2.3 | 6.6 | 86 | 9.3 | 37 | 0 |
| | | D1 | 2.2 | 5.6 | 68 | 8.6 | 37 | 8 |
| | | D3 | 2.3 | 6.2 | 72 | 8.7 | 37 | 1 |
| | | D5 | 2.1 | 5.2 | 59 | 7.6 | 36 | 0 |
| | | E2 | 2.6 | 8.6 | 83 | 10.6 | 40 | 25 |
| | | E8 | 3.4 | 11.5 | 78 | 13.8 | 39 | 88 |
| | Baseline | C2 | 5.2 | 30 | 93 | 33 | 42 | 17 |
| | Kafka, no fsync | C4 | 8.9 | 89 | 186 | 116 | 45 | 1 |
| | Kafka, fsync | C11 | 405 | 2,467 | 2,680 | 2,699 | 24 | 0 |
| `peak` | Tidemark | C3 | 2.6 | 6.5 | 9.7 | 9.1 | 38 | 5 |
| | | C6 | 2.4 | 5.7 | 8.6 | 8.5 | 38 | 13 |
| | | C8 | 2.8 | 69 | 92 | 90 | 36 | 51 |
| | | E18 | 2.7 | 9.5 | 25 | 12.7 | 41 | 3 |
| | Baseline | C9 | 4.7 | 69 | 102 | 74 | 42 | 266 |
| | Kafka, no fsync | C7 | 8.7 | 83 | 158 | 107 | 44 | 1 |
| `stall-two` | Tidemark | C15 | 3.0 | 22.7 | 31 | 27.1 | 34 | 40 |
| `cost` | Tidemark | C12 | 2.3 | 6.0 | 9.7 | 8.1 | 34 | 2 |
| | Baseline | E28 | 4.5 | 119 | 147 | 121 | 35 | 7 |
| `light` | Tidemark | E11 | 2.4 | 3.9 | 5.1 | 4.8 | | 0 |
| | Baseline | E25 | 2.6 | 5.3 | 6.3 | 6.5 | | 11 |
| | Kafka, no fsync | E12 | 4.0 | 7.3 | 15 | 7.5 | | 0 |
| | Kafka, fsync | E13 | 12.6 | 23 | 28 | 38 | | 1 |

- The schedule of `stall` blocks three disks at once for 58 ms, when nothing may be acknowledged. That sets the p99.9, and is the
  spike in the upper plot.
- The limit for `light` is guest E's flush and two of guest A's round trips.
- [TLS](#tls) has the cost of TLS, and [Snapshot transfers](#snapshot-transfers) that of a large cut.

**Against release 0.2.0 and BookKeeper.** These shorter runs took turns on a slower guest. The [build](179-append-path-in-turn.md) was a development
version of 0.3.0, with one client change that was not adopted.

| Workload | Server | Append p50 | p99 | CPU | Steal |
| --- | --- | --- | --- | --- | --- |
| `stall` | Tidemark | 8.4, 3.1, 3.8 | 26, 8.3, 9.7 | 36, 40, 41 | 66, 14, 23 |
| | Release 0.2.0 | 3.9, 4.4, 3.9 | 9.0, 10.5, 9.7 | 36, 35, 36 | 14, 4, 4 |
| | Baseline | 4.8 | 20.9 | 46 | 5 |
| | BookKeeper, without readers or deletion | 2.7, 2.5, 2.4 | 16.7; 253 and 493 with an outage under its own stall schedule | 36, 27, 28 | 2, 0, 0 |
| `stall` with TLS | Tidemark | 6.0 | 14.1 | 80 | 16 |
| 150,000/s from Kafka clients | Tidemark | 3.5 | 9.3 | 41 | 3 |
| `cost` with `coalescing=always` | Tidemark | 11.3 | 23.5 | 16 | 1 |

## Other workloads

One run each, with 12 to 30 s measured. Rows without a run number are from commit `9fabed7` on another guest.

| Workload | Run | Append p50 | p99 | p99.9 | Append to read p99 | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| `small-records`: 500,000/s of 50 bytes | C21 | 2.5 | 5.3 | 13 | 7.3 | 1 |
| `large-records`: 150/s of 1 MiB | C22 | 7.6 | 18 | 21 | 25 | 0 |
| `mixed-records` | | 3.6 | 16 | 27 | 24 | 6 |
| `dominant-producer` | | 2.0 | 7.2 | 15 | 9.1 | 1 |
| `bursts`: from 20,000/s to 300,000/s | C20 | 4.8 | 27 | 37 | 33 | 1 |
| `slow-readers`; the last latency is that of the other readers | | 3.9 | 14 | 19 | 16 | 6 |
| `everything` | C17 | 6.5 | 42 | 108 | 53 | 122 |
| | | 3.1 | 12.5 | 76 | 15 | 1 |

In `overload`, also at `9fabed7`, 10 s at 800,000/s left a backlog of 10.7 s in the load generator. It drained at about 390,000/s,
which is that disk's bandwidth. There was no election, and the largest node used 816 MiB.

## Failover

The slowest append at 150,000/s. In Tidemark's runs each leader fault caused one election, the rack did not hold the leader, and no append failed.

| Event | Tidemark: E3, E9 | Kafka, no fsync: E4, E10 | Kafka, fsync: E6, E17 |
| --- | --- | --- | --- |
| Planned transfer | 61, 61 | | |
| Leader killed | 317, 281 | 7,188 | 9,748 |
| Leader paused for 3 s | 430, 537 | 4,821 | 10,142 |
| Longest time without any acknowledgement | 323, 388 | Kill 5,427; pause 3,039 | Kill 2,389; pause 2,816 |
| Two-node rack down | 25, 15 | | |
| The rack catches up, at 216,000 to 231,000 records/s per replica | 467, 487 | | |
| 5 s at 300,000/s, during that catch-up | 2,425, 2,523 | | |
| Steal | 10, 12 | 9, 5 | 59, 2 |

- Commit `1a0e1561`, with designated successors and huge pages, ran the first 47 s of that workload three times on a quiet 32-core guest:
  57, 69 and 74 for the transfer, 85, 86 and 90 after the kill, and 420, 432 and 545 in the pause ([timeline](../decisions/126-failover-timeline.md)).
- Kafka had `broker.session.timeout.ms=2000` instead of 9,000, `request.timeout.ms=1500` instead of 30,000 in its clients, and 1 GiB of retention.
  Each run had one fault, 5 s before the load ended, and a killed broker stayed down. In both runs without fsync the leader was also the
  active controller, which delays its replacement.
- Shortened to a transfer and a kill, two more runs had 39 and 45, and 322 and 311. Commit `8431203`, in turn with them, had 48 and 38, and 334 and 301.
- The baseline, in E27 with a steal of 121: 389 after the kill and 705 in the pause.
- `partition`: 545 with the leader partitioned, in run A17.
- `rolling-restart`, five restarts with two transfers: 69 and 52 in runs D2 and D4, with a steal of 22 and 7. At commit `5db5784`: 66 and 129,
  with a steal of 2 and 37.

### Slowest appends

Commit `ccaf138b` with tracing, on a quiet 32-core guest. Each row is one shortened run, and every run verified.

| Event during `peak` | Slowest append |
| --- | --- |
| Six transfers, 2 s apart | 69, 50, 69, 31, 39, 51 |
| The leader is paused, twice | 437, 428 |
| Three disks stall for 300 ms, three times | 396, 386, 368; the backlog lasts 200 to 340 more |
| An eviction and its cut | 28 |
| A rack of two catches up; 5 s at twice the rate meanwhile | 41; 130. Neither replica had caught up after 17 s |

| Fault at 15,000/s on links of 6 to 13 MB/s, with stalling disks and three readers | Slowest append |
| --- | --- |
| A follower is killed; paused for 3 s | 63; 138 |
| The leader is killed; paused for 3 s | 196; 729 |
| A rack of two is killed, at 70% of the load. Every stall then blocks commits | 545 |

Those five runs used network namespaces and one seed, and measured 12 s. With a follower down, two disks that stall together also block commits.

## Ceiling

`cost` with a higher rate, reached at second 10 and measured for 14 to 15 s. The tmpfs rows use `--directory /dev/shm` and an
`LD_PRELOAD` library that adds 200 µs to each flush; they stand in for replicas with a disk each, and are not durable.

| Storage | Records/s | Run | Append p50 | p99 | p99.9 | Append to read p99 | CPU | Largest node, MiB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Disk | 200,000 | B3 | 3.2 | 7.3 | 11.9 | 9.1 | 20 | 716 | 0 |
| | 250,000 | B4 | 3.9 | 8.3 | 10.6 | 10.3 | 18 | 709 | 2 |
| | 300,000 | B5 | 3.7 | 8.8 | 12.2 | 11.0 | 17 | 766 | 3 |
| | 360,000 | C14 | 4.2 | 9.5 | 12.6 | 11.6 | 16 | 843 | 3 |
| tmpfs | 400,000 | B8 | 2.8 | 6.5 | 9.5 | 8.9 | 14 | 812 | 1 |
| | 600,000 | B9 | 3.0 | 8.1 | 15.9 | 12.6 | 14 | 867 | 9 |

Every rate was sustained. At 360,000/s the replicas write 1.8 GB/s of records, slightly more than `fio` did on that guest.

## Kafka clients

The same open-loop load generator, built on kafka-clients 4.4.0, ran against Tidemark and against Kafka 4.4.0, in turn.
The generator is not part of this repository. It used one partition with five replicas, 1,000-byte records, 60 idempotent
producers with one request in flight, and 3 readers that fetch in their racks and commit once a second. Both servers had
128 MiB segments and 512 MiB of retention (Kafka with fsync: 1 GiB); Tidemark had `snapshot-policy=position`.

Guest K ran commit `32d0a9b` and guest L `6ab5d4d`. Every run follows 10 to 17 s of warm-up, and verified its records.
† marks a `batch.size` of 16 MiB instead of 1 MiB.

| Server | Records/s | Run | Seconds | Append p50 | p99 | p99.9 | Append to read p99 | CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 150,000 | K10 | 60 | 4.1 | 9.1 | 15.3 | 10.9 | 29 | 4 |
| Kafka, no fsync | 150,000 | K11 | 60 | 7.6 | 81 | 192 | 93 | 36 | 1 |
| Tidemark | 150,000, stalls | K1 | 60 | 8.1 | 31.6 | 146 | 35.7 | 24 | 220 |
| | | L2 | 60 | 4.0 | 12.4 | 146 | 14.3 | 29 | 12 |
| | | E21 | 30 | 4.0 | 9.5 | 62 | 11.2 | 31 | 2 |
| Kafka, no fsync | 150,000, stalls | K2 | 60 | 8.4 | 50 | 138 | 62 | 37 | 6 |
| | | L3 | 60 | 8.0 | 86 | 217 | 98 | 37 | 1 |
| | | E20 | 30 | 6.6 | 143 | 260 | 166 | 48 | 5 |
| Kafka, fsync | 180,000 † | K9 | 30 | 256 | 465 | 536 | 1,679 | 16 | 1 |
| | 220,000 † | K6 | 40 | 354 | 748 | 983 | 1,684 | 14 | 0 |
| Tidemark | 290,000 | E5 | 20 | 5.4 | 11.8 | 18.2 | 13.0 | 18 | 2 |
| | 150,000 of 50 bytes | K7 | 10 | 3.5 | 6.6 | 16.8 | 8.2 | 33 | 1 |
| | 300 of 500 kB | K8 | 10 | 5.2 | 16.9 | 31.8 | 19.2 | | 0 |

| Goal | Result |
| --- | --- |
| Half the p99 of Kafka without fsync | Met: a ninth |
| The same with stalls | Met in two pairs of three: a seventh on L and a fifteenth on E. **Missed** on K, at 63%, where Tidemark's run had a busy host |
| Twice the highest rate of Kafka with fsync | **Missed.** Kafka sustained 220,000/s, the highest rate tried, and twice that exceeds this disk |
| Or else the disk's limit | Met in one run: E5 sustained 1,479 MB/s of writes, at 1,020 bytes per record and replica. That is 92% of the best `fio` result on its guest |

- [Runs on faster disks](64-kafka-client-speed.md#the-highest-rate) sustained 306,000/s, and were overloaded at 418,000/s.
- A stall blocks a node's flushes for 300 ms, about every 5 s. Kafka without fsync does not wait for them, so its four runs
  show how much it varies. The schedule stalls three of five disks together for about 0.4% of a run, when Tidemark may
  acknowledge nothing. That sets its p99.9, and its longest gap between acknowledgements, 148 ms.
- The listener's own code takes [2% of the leader's CPU](64-kafka-client-speed.md).

## Fan-out

120 readers each receive and verify every record. One run each, of 30 s on guest E and otherwise of 35 to 60 s. Rates above 30,000/s were measured at an earlier commit.

| Workload | Server | Run | Delivered | Append p50 / p99 / p99.9 | Delivery p99 | Cores: servers, load generator |
| --- | --- | --- | --- | --- | --- | --- |
| `fan-out`: 30,000/s | Tidemark | E14 | 3.6 GB/s | 2.6 / 5.8 / 8.7 | 13.0 | 6.7, 6.9 |
| | Baseline, with a steal of 128 | E26 | 3.6 GB/s | 7.4 / 19 / 30 | 23 | 6.8, 8.7 |
| | Kafka, no fsync | E15 | 3.6 GB/s | 13 / 206 / 270 | 254 | 10.4, 12.6 |
| | Kafka, fsync | E16 | 3.6 GB/s | 230 / 658 / 720 | 740 | 5.4, 7.2 |
| `fan-out` at 50,000/s | Tidemark | | 6.0 GB/s | 3.1 / 8.4 / 41 | 15.8 | 7.2, 10.0 |
| `stall` at 30,000/s with 120 readers | Tidemark | C23 | 3.6 GB/s | 2.6 / 7.2 / 46 | 14.1 | 6.1, 7.7 |

In 22 s runs, readers still kept up at 75,000/s (9 GB/s), but the append p99 was 20 ms or more. They fell behind at
120,000/s, with 11 GB/s delivered and 26 cores busy. Loopback TCP alone carries 21 GB/s over 120 streams, on 28 cores
(`bench/loopback-limit.c`).

## Conditions and filters

`filters.json` has 120 readers that each match 2% of the keys, and one consumer as 16 shards. At 60,000 appends/s, in one verified run:

| Readers | Records read per second | Received bytes per byte of matching keys and values | Goal |
| --- | --- | --- | --- |
| 120 with a filter | 146,677 | 1.02 | 1.2 |
| 16 shards | 61,301 | 1.01 | 1.2 |

That run shared its machine with other work, at a load of about 125 on 32 cores. **The latencies of `filters.json` and `conditions.json` have
not been measured on a quiet machine**, and neither has their cost for logs that use neither feature. The goals are an append p99 of 10 with
filters, and one within 25% of `peak` with conditions.

## Catch-up

In `catch-up`, a cold reader and a returning replica each start at the floor, about 1.8 GiB behind, during `peak`.

At commit `ccaf138b`, where [their reads yield](../../docs/internals/architecture.md#background-reads), one run had 293,000 records/s for the reader and 173,000 for the replica. The append p99 per second was
8 to 20 for the first six seconds, and then 16 to 251 while flushes stalled on all nodes. The minimum rate has since been raised from 1.5 to 2 times the append rate, which was not measured.
The following runs predate that priority.

| Server | Run | Reader, records/s | Replica on a new JVM, records/s | Append p99 meanwhile | Steal |
| --- | --- | --- | --- | --- | --- |
| Tidemark | C16 | 537,000 | 452,000 | 13.8 | 23 |
| | E24 | 483,000 | 411,000 | 22 | 4 |
| Kafka, no fsync | E22 | Fell below the start of the log once | | 2,451 | 12 |
| Kafka, fsync | E23 | | | 3,584 | 2 |

Tidemark caught up in 5 to 7 s. Kafka's p99 covers the 12 s from the start of the reader and the broker; its rates were not measured.
In an earlier run of Tidemark with 6 GiB per node, the disk had slow phases in which the p99 reached seconds.

## Archive

`bench/measure-archive STORE --warmup-s 13 --measure-s 15` runs `peak` with an archive, restores the 3.7 GB into five new nodes, and reads
them with `tidemark read`. The store's files are in memory, and MinIO shares the guest's cores. Each cell lists three runs.

| | Goal | No archive | Directory | MinIO |
| --- | --- | --- | --- | --- |
| Append p50 | | 2.3, 2.5, 2.4 | 2.4, 2.5, 2.4 | 4.2, 2.7, 2.7 |
| Append p99 | Within 20% | 6.2, 6.6, 6.6 | 7.7, 6.3, 6.0 | 13.0, 7.7, 7.5 |
| Highest archive lag, s | 15 | | 3.1, 3.5, 3.3 | 4.8, 3.8, 4.3 |
| Peak memory of the largest node, MiB | 256 more | 913, 853, 891 | 1,047, 1,118, 1,159 | 1,131, 1,112, 1,226 |
| Restore until an append succeeds, s | 30 | | 1.2, 1.3, 1.2 | 2.6, 2.4, 2.6 |
| One cold reader, MB/s | 80% of the store | | 1,107, 1,047, 1,066 | 709, 839, 836 |
| The store, with 16 readers of whole objects, MB/s | | | 33,830, 33,462, 31,913 | 9,473, 10,010, 9,819 |

The lag and the restore meet their goals; a restore replays one segment at any size. The p99 meets its goal in two runs of three with
each store; the first run with MinIO had 38 s of steal. Memory **misses** it in two runs of three, by up to 80 MiB; the peak includes the
benchmark's final read of the whole archive. The cold reader **misses** it by far against stores in memory.

## Compression

`peak` with `"payload": "json"` and `"compression"` set; one 22 s run each. A batch holds only a few records at this latency,
and the events consist of random numbers, so larger batches and more repetitive events compress better.

| Codec | Disk writes of five nodes | Append p50 / p99 | Delivery p99 | Cores: nodes, benchmark |
| --- | --- | --- | --- | --- |
| none | 816 MB/s | 2.5 / 7.1 | 9.6 | 5.5, 4.8 |
| lz4 | 457 MB/s | 2.8 / 11.7 | 16.3 | 5.3, 5.6 |
| zstd | 265 MB/s | 3.0 / 10.1 | 248 | 5.1, 13.4 |

## Log size

`bench/restart-time COUNT KIBIBYTES` kills a single node and times `cluster start-node` and a first `read`, which includes the
start of three JVMs. The rows with 4 KiB segments stand in for the 30,000 segments of a 4 TB log, and ran on a loaded machine.

| Log | Page cache | Restart, s | Live heap |
| --- | --- | --- | --- |
| 0.9 GiB in 9 segments | Empty | 2.8 / 2.7 / 2.5 | 10 MiB |
| 8.8 GiB in 72 segments | Empty | 2.7 / 3.0 / 2.9 | 10 MiB |
| 39,770 segments of 4 KiB | Warm | 4.2 / 4.1 / 5.9 | 14 MiB |
| 360,723 segments of 4 KiB, on tmpfs | | 7.3 / 14.3 / 15.0 | 48 MiB |

By extrapolation, a 4 TB log restarts in about 4 s with 15 MiB of live heap. That many files were not measured with an empty
page cache; setting `disk-capacity` saves a `stat` of each.

## Command line

Lines per second through a pipe and five local nodes, JVM start included: `bench/cli-throughput 7400 1000000`, one run.

| Line | `append` | `read` | `read --json` |
| --- | --- | --- | --- |
| 100 bytes | 616,000 | 984,000 | 676,000 |
| 1,000 bytes | 229,000 | 415,000 | 254,000 |

## Ten minutes with 120 readers

`workloads/main-job.json` at commit `6afa073` on one 8-core guest:
60 producers at 15,000/s, 120 checkpointing readers, and two leader kills.
It verified 9,001,808 records through 270 cuts, with an append p50 of 14 ms and a p99 of 96 ms. From the first minute on,
each node's disk use stayed at 632 to 633 MiB, and the largest resident size went from 342 to 381 MiB.

## Soak

One hour of `workloads/soak.json` at 75,000 appends/s, at commit `5f12b6c`. The five nodes, with 2 GiB of disk each, and the benchmark shared one
8-core AMD EPYC guest. The faults were 33 kills, 31 pauses, 49 partitions, 11 emptied disks, 9 old disks and 1,622 flush stalls.

**All 269,323,769 appends were acknowledged and verified**, and no request failed. Append p50 / p99 was 8 / 2,093 ms. Some faults
leave no majority for seconds, which sets the p99; the longest gap between acknowledgements was 6.1 s.

`bench/sample-resources` measured the two nodes that never restart. A cell has their highest sample, and sizes are in MiB.

| Minutes | Live heap | Direct memory | Resident | Descriptors | Threads | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 10 | 12.3 | 272 | 864 | 202 | 38 | 1,322 |
| 10 to 20 | 12.7 | 292 | 910 | 199 | 38 | 1,322 |
| 20 to 30 | 12.4 | 304 | 917 | 200 | 38 | 1,323 |
| 30 to 40 | 12.2 | 272 | 931 | 199 | 38 | 1,323 |
| 40 to 50 | 12.7 | 308 | 951 | 193 | 39 | 1,324 |
| 50 to 60 | 12.9 | 320 | 968 | 194 | 39 | 1,324 |

Direct memory varies between 204 and 320 MiB from sample to sample. Its mean was 242 MiB in the first ten minutes, 250 to 263 in the next
forty and 286 in the last ten, so this run does not rule out a slow rise.

**The resident size rises mostly because glibc keeps freed direct buffers.** Each of a node's 40 `malloc` arenas tends to stay at its own peak. At the
end, 348 and 361 MiB of the arenas were free, and `jcmd PID System.trim_native_heap` lowered the two nodes from 950 MiB to 797 and 768. The sum of
those peaks limits the rise, but it had not ended within the hour. With `MALLOC_MMAP_THRESHOLD_=1048576` in the nodes' environment, freed
buffers return to the kernel: the resident size after 15 minutes was 760 MiB instead of 890. [The journal](97-soak.md#resident-size) has
the breakdown.

## Separate machines

Five 8-core nodes, four producer machines and three reader machines, joined by tunnels that use the machines' own cores. The workload is `stall` with three
readers, run on [several machines](../../docs/reference/benchmark.md#several-machines) with `--log-set retain-bytes=256MiB`, for 28 to 36 s and measured from second 16.
Every run verified. The machines shared their hosts, and a server lost up to 3.7 of its 8 cores. Times are in ms, and each figure is one run.

| Appends/s | System | Append p50 / p99 | Delivery p99 |
| --- | --- | --- | --- |
| 150,000 | Three leaders that lost up to 1.6 cores | 12 / 40, 22 / 52, 21 / 171 | 162, 130, 532 |
| | Two leaders that lost 3.5 or more | Up to 17 s behind | The same |
| | A program that only relays and flushes the bytes, with the first leader | 14 / 44 | |
| | Release 0.2.0, with the first leader | 88 / 755 | 9,224 |
| | Kafka with fsync, no readers, and all producers on one machine | Reached 63,000/s | |
| 200,000 | The first leader | 59 / 991 | 3,613 |
| | The program that only relays and flushes | 352 / 735 | |
| 40,000 | Two leaders | 9 / 28, 13 / 52 | 131, 65 |
| | Release 0.2.0 | 10 / 33 | 102 |

The [journal](165-append-latency-between-machines.md) has the time of each stage.

Kafka ran earlier on other 4-core machines of this kind, without cuts. At 40,000/s it had 147 / 3,854 without fsync and 267 / 771 with
it; at 15,000/s, 52 / 127 and 437 / 831.

**The full job** adds 15 8-core machines, each with a proxy and eight checkpointing readers. One run of 45 s verified at 148,000 appends/s, with an append p50 / p99 of
76 / 1,529 and a delivery p99 of 1,634; its leader lost 1.9 cores. A run of ten minutes [failed](160-full-job-on-machines.md): its leader did not hold
the rate, and six hosts' readers never caught up.

**Read replicas.** On 4-core machines, at 15,000 appends/s, one more 4-core read replica was read every 30 s, each by
eight `tidemark read --follow` processes on a machine of their own. This is one run.

| Read replicas in use | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| Delivered by them, MB/s | 0 | 124 | 219 | 344 |
| Append p99, median of the seconds | 33 | 22 | 20 | 27 |

Eight readers that keep up take 124 MB/s. Those of the second replica got 95, for a reason that we did not find.

## Many logs

`workloads/many-logs.json` spreads 150,000 records/s over 500 Zipf-loaded logs. These are single runs of 38 s on five nodes of a 32-core guest, with
`--log-set retain-bytes=64MiB`. They found no wrong answer, but omitted the final read, so they do not count as verified. Times are in ms.

| Storage | Append p50 | Append p99 | Disk bytes per record | Server cores |
| --- | --- | --- | --- | --- |
| The guest's disk, seconds 15 to 21; medians of the seconds | 23 | 57 | | |
| The same run, seconds 25 to 38 | 53 | 3,164 | 5,538 | 16.0 |
| tmpfs, which is not durable, seconds 25 to 38 | 20 | 64; 63 in the quietest 50 logs | | 21.2 |

**The goal of a p99 of 20 ms is missed.** The nodes write 1.11 times the records' 5,000 replicated bytes, which meets the goal of 1.2; at 20,000/s it was 1.2 to 1.4. No run lasted until its
[shared segments](../../docs/internals/scale.md#shared-flushes) reached their limit. With `shared-segment-bytes=0`, which copies nearly every shared entry, the disk was overloaded.
Every run on this disk stalled for seconds once it had written about 9 GB, probably because the disk is thinly provisioned.
[The journal](183-many-logs-again.md) has all runs.

## Many nodes

[`tidemark scale`](../../docs/reference/benchmark.md#many-nodes) with `workloads/scale.json` at commit `8431203`, on 3-core AMD EPYC guests in three racks. At every
size a machine has ten small-footprint nodes, 500 replicas, and a load generator for 100 Zipf-loaded logs at 30 records/s. The
10-node column is ten clusters side by side on ten machines; the larger sizes dedicate five nodes to the metadata log. Each node has
`disk-capacity=1GiB`, and each log is cut at 64 KiB.

The machines are joined by tunnels that use their own cores, with a round trip of at least 2 ms, or 4 ms at 1,000 nodes. Their speeds differ by a
factor of 2 or more, and only the two smaller sizes ran on the same machines. This load keeps 1.3 to 1.7 of a median machine's 3 cores busy, so the figures
compare sizes and say nothing about peak rates. A slash separates single runs, and all runs verified their records. Per-node figures are medians, as are
the latencies of the ten clusters.

| Nodes, logs, machines | 10, 100, 10 | 100, 1,000, 10 | 1,000, 10,000, 100 |
| --- | --- | --- | --- |
| Records/s in all; per node | 29; 2.9 | 290; 2.9 | 2,900; 2.9 |
| CPU of a machine's nodes, mean, in cores | 0.70 | 0.79 | 0.81 |
| Records per CPU second, against 10 nodes | 100% | 89% | 86% |
| Append p50; p99, ms | 9.6; 32 | 15; 66 | 16; 188 |
| Append p50 at 20 records/s per node, which saturates the machines † | 105 / 96 | 211 / 293 | 676 |
| Controller under load: share of a core, kB/s | 2.8%, 12 † | 2.0%, 16 | 13%, 84 |
| Idle controller; busiest idle metadata follower | 1.2%; 1.5% † | 0.7%; 1.0% | 3.5%; 4.1% |
| Connections per node under load; of the controller | 42; 25 † | 140; 44 | 169; 579 |
| Idle node: share of a core, kB/s | 0.5% | 0.8%, 4.6 | 0.8%, 4.4 |
| Resident memory per node, MiB | 94 | 94 | 117 |
| Creating the logs, s | 9.9 | 14 / 14 | 45 / 36 |
| Cold start after `kill -9`, until every log is writable, s | 54 / 44 † | 29 ‡ | 37 ‡ |
| Every log writable after a rack is paused, without load, s | 2.0 † | 2.3 ‡ | 4.9 / 6.2 ‡ |
| The same under load, s | | 4.0 ‡ | 42 ‡ |

† From [earlier runs](83-thousand-nodes.md#the-first-series), before heartbeats became cheaper, and not measured again. At 10 nodes, the figures of the
controller and of the rack are from 10 data nodes and 5 metadata nodes on five machines.

‡ Without the share of the logs that the destroyed machine probed: up to 14% at 100 nodes, and 1.5% at 1,000. The cold starts and these pauses without
load followed the faults below, on the remaining machines; 4.9 s is from the whole cluster.

An idle window lasts 10 s, or 3 s at 10 nodes. The controller meets its goal of one core, and an idle node that of 1% of a core; the busiest idle node used 1.9%.
Two goals are missed: 90% of a small cluster's throughput per node, here judged by CPU per record, and every log writable within 2 s of losing a rack.

### Faults at 1,000 nodes

These figures, and those of a paused rack above, predate the [changes to elections and to the controller](../decisions/88-election-storm.md) that this run led to.
Those were measured only [on 45 nodes](#a-rack-paused-on-saturated-cores).

One run of 260 s under the same load, with `repair-delay=20s`, the faults in this order, and a `node list` about every 5 s. A further machine generated the load of the one
that was destroyed. The run acknowledged and verified 750,500 records, and no append failed.

| Fault | Result |
| --- | --- |
| A rack of 330 nodes, with the controller, is paused for 30 s | Half of the logs were writable after 3.4 s, and **the last after 42 s, when the rack had returned**. The slowest append took as long. The slowest machines were saturated, and leaders on surviving nodes lost their majority 2,587 times. The next controller was elected in 0.7 s, but did not start until the rack returned |
| The rack returns | The last replica reported a missing leader 13 s later, and the append p50 was then 15 ms again |
| Three of the five metadata nodes are paused for 30 s | Appends, reads and cuts continued: 3,040 records/s, a p50 of 16 to 17 ms, a slowest append of 0.9 s, and over 4,600 segment deletions by replicas. `log create` failed with `NO_QUORUM`. A controller ran 3 s after their return |
| A machine is destroyed | The slowest append of the next 10 s took 0.9 s. The machine's 501 replicas were rebuilt after 43 s, of which the moves took 19 s. The controller lost its leadership twice meanwhile |

### A rack paused on saturated cores

45 small-footprint nodes with 450 logs at 135 records/s, confined to 3 cores of a 32-core guest, with their data in memory. Other clusters ran on the
other cores. A rack of 15 nodes is paused for 25 s, and `tidemark scale probe` writes to every log. Four runs each:

| | Without the [changes to elections](../decisions/88-election-storm.md) | Commit `d68fa7f` |
| --- | --- | --- |
| Every log writable, s | 13.0 to 20.5 | 4.2 to 6.4 |
| Campaigns, from 10 s before the pause to its end | 838 to 1,508 | 142 to 184 |
| Leaders that stepped down for lack of a majority | 268 to 477 | 0 to 3 |

### 200 nodes on one machine

At an earlier commit, 200 nodes with 200 logs on one 8-core guest verified 60 records/s with an append p99 of 41 ms. They used 13.5 GiB, created the logs
in 24 s, and needed 60 s for a cold start. With five replicas each and no tunnel, an idle node used 0.4% of a core.

### What would limit 10,000 nodes

These are estimates from the figures above, for 100,000 logs.

| Limit | Cause | Remedy |
| --- | --- | --- |
| The controller's leadership | It shares an event loop with the metadata log. A division of space, a node list and a catalog snapshot are each one task over all logs, and every leader reports to a new controller at once | A thread of its own, and incremental division |
| The metadata followers | Every node subscribes to one and pings it every 2.35 s. Each record is sent to every node | Read replicas of the metadata log |
| The catalog | Every node holds and rewrites all of it; at 10,000 logs a node uses about 23 MiB more than at 1,000 | Keep only a node's own logs, and look up the others |
| Creating logs | One controller creates 220 to 280 a second, and each placement scans all nodes | An index of nodes by load |
| A client's connections | One or two to each node whose logs it uses | Placing a client's logs on few copysets |

Peers, heartbeats and elections per node do not grow beyond about 100 nodes.

## TLS

TLS runs on BoringSSL on Linux x86-64 and AArch64, and on the JDK's slower provider elsewhere. A busy connection to a follower moves to another event loop, so
that the log's own loop does not encrypt for it.

`bin/tidemark bench --workload workloads/peak.json --tls`, with five nodes and the load generator on one 32-core AMD EPYC machine, in one run of 40 s.
Its p99 is 1.2 and 1.4 times that of the [plaintext runs](#one-machine) C3 and C6.

| Run | Append p50 | Append p99 | Append to read p99 | CPU of the nodes | Steal |
| --- | --- | --- | --- | --- | --- |
| C19 | 4.1 ms | 8.1 ms | 11.0 ms | 6.2 cores | 0 s |

## Snapshot transfers

`bench/snapshot-latency` measures the effect on 50,000 appends/s, with five nodes and the client on one 32-core machine
and one disk. The table gives the append p99 of each second, in three runs:

| Phase | Median second, ms | Worst second, ms |
| --- | --- | --- |
| No transfer | 6.9, 6.9, 7.1 | 12.0, 9.7, 10.1 |
| Upload of 256 MiB | 10.1, 8.9, 10.0 | 11.7, 10.0, 11.1 |
| Download | 6.1, 5.5, 5.7 | 8.6, 10.2, 8.5 |
| Cut of about 1.6 GB on each node | 5.9, 8.0, 5.4 | 35, 35, 30 |

## Start of a command

[performance.md](#command-line) has the rates of `append` and `read`. These are the wall times of whole commands in
seconds, with `--cluster` and five local nodes on an idle 32-core virtual machine. Each is the median of 10 runs from the unpacked
distribution, with the slowest in parentheses. A checkout with `TIDEMARK_AUTO_BUILD=false` differs by at most 0.07 s.

| Command | Plaintext | TLS and a certificate |
| --- | --- | --- |
| `--help` | 0.24 (0.34) | |
| `log list` | 0.32 (0.37) | 0.40 (0.43) |
| `log status` | 0.36 (0.38) | 0.49 (0.54) |
| `append` of one line | 0.37 (0.42) | 0.49 (0.51) |
| `read --limit 3` | 0.37 (0.39) | 0.52 (0.54) |

With TLS, the last three are at the goal of 0.5 s, and some runs miss it.
A command initializes on several threads. With one core it takes at least its CPU time: 0.8 to 1.1 s, and 1.4 to 1.9 s with TLS.

The first command after a build, an installation or a JDK upgrade starts a background process that writes a class data archive of
35 MB in about 5 s. Until then, commands take about 0.25 s longer. The archive is beside the jar, or in `~/.cache/tidemark` if the
installation is read-only.

## The controller in the simulator

With 1,000 nodes in three racks and 10,000 logs, all running the production code in the [simulator](../../docs/internals/testing.md), the
controller's node used the following. The CPU time is that of all its tasks, with its own replicas and the simulated
network and disk, on one core of a shared 32-core machine. Simulated time does not include CPU time.

| Phase | Simulated time | CPU time | Longest task | Main requests |
| --- | --- | --- | --- | --- |
| 1,000 nodes join | 0.6 s | 0.55 s | 37 ms | 1,000 registrations in 5 appends |
| 10,000 logs are created, 256 at a time | 1.7 s | 4.9 s | 36 ms | 10,000 creations in 409 appends; 7,143 budget commands |
| Budgets and leaders settle | 17 s | 1.3 s | 56 ms | 11,339 budget commands, 1,013 transfers |
| Idle | 5 s | 0.01 s | under 1 ms | 14 pings |
| The controller's node dies; its successor rebuilds the replicas | 8 s, with `repair-delay=5s` | 0.82 s | 44 ms | 1,004 reports, no budget command |
| A node joins and takes 40 replicas | 5.5 s | 0.96 s | 59 ms | 128 membership requests |

```sh
mvn -Dquick -pl simulation -am test -Dtest=ControllerScaleTest -Dsurefire.failIfNoSpecifiedTests=false \
  -Dscale.nodes=1000 -DargLine=-Xmx40g    # about 7 minutes
```

The logs in this test carry no traffic. [Performance](#many-nodes) has the runs with real processes.

## Cost of a record in the simulator

`RecordCostTest` appends 50 records per second and node to a log of four partitions per node, in the simulator. Few records share an
entry at that rate. A record takes 23 frames and five flushes at 10 and at 100 nodes, and 20 frames and four flushes at 1,000.

## Loss of a rack in the simulator

Each log that loses its leader has a [designated successor](../../docs/internals/consensus.md#elections), and the votes that a node casts
at the same time share one write. `FailoverCostTest` pauses one of three racks in the simulator, with ten idle logs per node, and then
appends to every log. Counts are per election; frames include those appends. Simulated nodes have no CPU limit.

| Nodes | Elections | Every log writable | Campaigns | Flushes | Frames |
| --- | --- | --- | --- | --- | --- |
| 9 | 20 | 641 ms | 1.00 | 6.9 | 206 |
| 60 | 199 | 710 ms | 1.00 | 6.9 | 155 |
| 300 | 989 | 736 ms | 1.00 | 8.4 | 171 |
| 1,000 | 3,417 | 1,113 ms | 1.00 | 7.2 | 199 |

```sh
mvn -Dquick -pl simulation -am test -Dtest='FailoverCostTest#elects*' -Dsurefire.failIfNoSpecifiedTests=false -Dscale.nodes=300
```

## Coverage of campaigns

All 60,000 seeds from 26,000,001 pass at commit `ed37edb`, in 1.6 billion steps or four simulated days. That took 11 minutes with
`--threads 14`. The table is from 549,000 seeds at the earlier commit `b1d6de4`, from 24,000,001, 25,000,001 and so on to 47,000,001.
None of those violated a safety invariant, and one failed `Progress` by a fault that is [fixed](../decisions/55-waking-a-sleeping-leader.md).

| Path | Runs | Path | Runs |
| --- | --- | --- | --- |
| Restart by witness | 65% | Change of voters | 34% |
| Restart by rejoin entry | 72% | Joint membership inherited by a new leader | 3% |
| Unanimous election | 43% | Leader removed by a change | 17% |
| Commit without the leader's disk | 51% | Voter removed and added again | 15% |
| Read below the floor | 29% | Read replica supplied | 37% |
| Snapshot copied from a peer | 39% | Node decommissioned | 4% |
| Checkpoint install | 31% | Catalog restored from its snapshot | 3% |
| Duplicate batch | 12% | Rebalancing | 2% |
| Truncated suffix | 11% | Repair of a failed node's replicas | 1% |
| Entry repair | 9% | Refusal of appends | 5% |
| Append with only a majority healed | 9% | Eviction by the planner | 3% |

## Checked histories

Each of these histories passed all 17 verdicts. [The journal](../reviews/99-final-check.md) has the details.

| Commit | Cluster | Faults | Histories | Acknowledged appends |
| --- | --- | --- | --- | --- |
| `ed37edb` | Five machines with TLS; once with the defaults, once with `shared-flush=always` and `rack-relay=always` | Three power losses of all nodes, four of one, four partitions, a pause of all, two emptied and two old disks | 8 | 1,533,160 |
| `b1d6de4` | `local --nodes 8 --tls --power-loss --seed 448`, 5 minutes | 156, with membership changes | 4 | 970,967 |
| `b1d6de4` | `local --set shared-flush=always --power-loss --seed 449`, 5 minutes | 69 | 4 | 877,610 |

During the run on five machines, the benchmark verified 1,318,872 records on 32 more logs. The 198,665 appends acknowledged
to Kafka clients and the 44,237 to HTTP clients matched a native read from every node, with no duplicate. Their log
acknowledged appends 9 to 14 s after all nodes had restarted, and once after 31 s, when four of its replicas had to catch up.
