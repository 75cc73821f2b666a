# 93 Comparison runs

## Problem

The goals table had no figures of Kafka for `light`, `fan-out`, `failover`, `catch-up` and `stall-two`, and its failover figures came from
three commits on three guests. We planned 33 runs in turn on one guest, E, and completed 19, of which three are `fio`.
[entry 237](237-runs-before-0.3.0.md) lists all of them. Builds and tests used the guest between the runs. One package
installation overlapped the start and warm-up of E10.

Not among the first 19 runs ([some followed](#later-runs)): Kafka in `catch-up` and `stall-two`, the baseline in `light`, `fan-out` and `failover`, Kafka with fsync at half of Tidemark's highest rate,
a third pair of Kafka-client runs with stalls, a third `stall`, and a second and third `peak`.

## Method

- The Kafka load generator reports one maximum per run, so each Kafka run has one leader fault. The load ended 5 s after the fault, which
  favors Kafka: its backlog drained without new appends.
- The first write to a free page is slow on these guests, which penalizes Kafka's page cache. Before each Kafka run except `light`, we wrote 12 GiB to
  tmpfs and deleted it.
- The disk's limit moved between 1,206 and 1,599 MB/s within 70 minutes, so a ratio to it is uncertain by a quarter.
- Steal covers a whole run, with the start of the servers.

## Superseded figures

| Workload | Run | Append p50 | p99 | p99.9 | Append to read p99 |
| --- | --- | --- | --- | --- | --- |
| `light` | C13 | 1.7 | 5.0 | 8.6 | 6.0 |
| `fan-out` | C18 | 2.6 | 5.8 | 8.8 | 13.0 |

The p50 of `light` is 2.4 ms on E. A small flush takes 0.59 ms there, against 0.25 on A.

## Failover

Both runs on E missed the goals for a kill (281 and 317 ms against 250) and for a transfer (61 against 50), which the runs below met. Commit and
guest both differ, so a regression was not excluded; see [the later runs](#later-runs).

The burst reached 2.5 s on E, against a p99 of at most 15 ms below. The rack's two replicas were still catching up when it began, at 216,000 to 231,000
records/s each against 262,000 to 266,000 below, and the burst alone needs about all of this disk's bandwidth.

### Earlier runs

The slowest append at 150,000/s, at commit `5db5784` on a third guest. That commit precedes the client's smaller batches. Each leader
fault caused one election, the rack did not hold the leader, and no append failed.

| Workload | Event | Slowest append | Steal |
| --- | --- | --- | --- |
| `failover` | Planned transfer | 42 | 3 |
| | Leader killed | 181 | |
| | Leader paused | 618 | |
| | Two-node rack killed; while it catches up | 23; 391 | |
| `failover`, shortened to 22 s | Two transfers; leader killed | 49, 38; 189 | Up to 13 |
| `rolling-restart`, two runs | Five restarts with two transfers | 66; 129 | 2; 37 |
| `rolling-restart`, D2 and D4, with the smaller batches | The same | 69; 52 | 22; 7 |

The delay during the rack's catch-up is longer than in the runs below, and its cause was not isolated. These are from commit `1e36388`,
and so predate the [warm-up](../../docs/internals/consensus.md#leadership).

| | A13 | B1 | A17 |
| --- | --- | --- | --- |
| Slowest append: leader partitioned (`partition`) | | | 545 |
| Slowest append: two-node rack killed; while it catches up | 21; 174 | 18; 93 | |
| p99 of each second with the rack down | 6.5 to 12.6 | 6.6 to 10.7 | |
| p99 of each second at 300,000/s | 9.3 to 14.8 | 10.1 to 11.4 | |
| Records/s of a replica that catches up: alone; two at once | 479,000; 266,000 | 480,000; 262,000 | |
| Steal | 1 | 3 | 2 |

## Later runs

Runs E20 to E28 followed on the same guest: the second pair with stalls, `catch-up` for all three servers, and the baseline's `light`,
`fan-out`, `failover` and `cost`. Four short failover runs, alternating `8431203` and `ed37edb`, showed that the changes to elections did not
slow the recovery from a kill: 334 and 301 ms before, 322 and 311 after. Why this guest needs 130 ms more than an earlier one is unknown.
