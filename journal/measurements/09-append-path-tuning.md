# The baseline, and the first tuning of the append path

## Baseline

The first version that ran the main job is commit `3a1824b`, tag `baseline`. Its figures for the shipped `peak` workload
stand beside the current ones in [entry 237](237-runs-before-0.3.0.md) and are repeated at the end of this entry.

## Roofline

On an otherwise idle 32-core KVM guest, `fio` with five writers, `O_DIRECT`, overwriting, and `fdatasync` after each
write:

| Write size | Total rate | Write p50 / p99 | Flush p50 / p99 |
| --- | --- | --- | --- |
| 16 KiB | 225 MiB/s | 0.14 / 0.26 ms | 0.18 / 0.44 ms |
| 192 KiB, limited to the rate of `peak` | 749 MiB/s | 0.25 / 0.60 ms | 0.20 / 0.59 ms |
| 1 MiB | 2,192 MiB/s | 1.06 / 2.47 ms | 1.04 / 2.38 ms |

So the disk allows about 0.5 ms per group commit at peak, and has room for three times the rate.

## Wrong guesses

- The baseline had seconds with a p99 near 90 ms, and we blamed the disk or its throttling. A trace of every flush showed
  one slower than 25 ms among 26,000, and the same workload on tmpfs still had a p50 of 7 to 8 ms. The spikes became
  rare once the load generator used fewer threads. We did not isolate their cause.
- We expected thread handoffs to dominate, and that one loop doing everything for a log would be fastest. It saved CPU,
  but that loop already writes 600 MB/s to four followers and became the queue.

A CPU profile shows where the time goes: about half of the leader's samples are socket sends, receives and
`epoll_wait`, and the project's own Java code is a small part. The cost follows the number of messages and wakeups.

## Trials

`peak` shortened to 25 or 27 s with 15 s of warm-up, **one run each**, in the order shown. Runs of equal settings differ
by 2 ms or more in p99, so only large differences mean anything. Latencies are in ms; CPU is server seconds per million
records.

| # | Change | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| 1 | Baseline: 8 loops, 2 rounds, 2 batches in flight, ZGC | 7.2 | 83 | 41 |
| 2 | 1 with one batch in flight | 5.0 | 45 | 43 |
| 3 | 1 with 2 loops | 4.2 | 71 | 32 |
| 4 | 1 with 3 loops, and a generator with 2 pacing threads and 6 loops instead of 8 and 16 | 3.8 | 16.4 | 36 |
| 5 | 4 with peer connections on the log's loop, pushes coalesced for 2 ms, 8 spare segments | 6.2 | 14.5 | 32 |
| 6 | 5 with appenders' connections on the log's loop | 5.9 | 13.3 | 28 |
| 7 | 6 with G1 | 5.1 | 12.2 | 27 |
| 8 | 6 with one batch in flight | 4.5 | 12.4 | 29 |
| 9 | 6 with one round in flight | 6.8 | 13.8 | 25 |
| 10 | 5 with 8 loops and one batch in flight | 4.9 | 13.0 | 38 |
| 11 | 10 with sends to followers on other loops, appenders on two other loops | 4.8 | 10.4 | 34 |
| 12 | 10 with sends to followers on other loops, peer connections not moved, 4 rounds | 4.0 | 9.2 | 47 |
| 13 | 10 with appenders on two other loops, 4 rounds, G1 (**chosen**) | 3.3 | 7.9 | 37 |
| 14 | 5 with 8 loops, 4 batches, 3 rounds, sends on other loops, a generator with 4 pacers and 12 loops | 3.2 | 8.7 | 52 |

The largest single step in p99, from 3 to 4, is mostly a change of the load generator, not of the product. One batch in
flight gained 1.4 to 2.2 ms of p50 by itself (1 to 2, 6 to 8); G1 gained 0.8 ms (6 to 7). The three changes of trial 5
were not measured apart, and together they traded p50 for CPU. Sending to followers from other loops gave nothing that
4 rounds did not, and was dropped.

G1 also fixed memory: with ZGC, a node's resident size grew from 930 to 1,355 MiB in the 10-minute run with a live heap of
14 MB ([20](../decisions/20-benchmark-and-demo.md)).

## Not tried

Relaying through one follower per rack, several connections per peer, `io_uring`, `sendfile`, compression, busy polling,
`O_DSYNC` in place of a separate flush, and pacing a session's batches over the round trip.

## The short trials hid the largest problem

Three alternating 60 s runs of `peak` then gave a p99 of 99, 90 and 83 ms for the baseline (p50 6.9, 4.0 and 3.6 ms; 38 to
44 CPU seconds per million) and 83, 75 and 87 ms for the tuned code (p50 3.0 to 3.2 ms). On tmpfs it was 6.2 ms, and 50 s of
`fio` had no write above 6 ms. So the guess that we had dismissed was half right: it was the disk, but our use of it.

Sampling `/sys/block/vda/stat` every 250 ms showed discards of 31 to 157 MB that took 36 to 221 ms, at the times of the
spikes. The file system is mounted with `discard`, and unlinking a segment stalls the whole device.

Trials 5 to 14 kept up to 8 deleted segments for reuse. Before committing, we had replaced that constant, without
measuring, by the smaller roll count of the last two intervals between cuts, so that a single trim would free its space.
Cuts arrive in pairs of uneven size, so that limit fell to 2. Now the limit starts at 2 and grows by one whenever a file
must be allocated after one was deleted. This change alone:

| Workload | p99 before, ms | p99 after, ms |
| --- | --- | --- |
| `peak` | 83 / 75 / 87 | 7.7 |
| `stall` | 84 / 81 / 76 | 9.3 / 8.5 |

A large cut still frees files, and should be paced. CPU, at 35 s per million records, is over four times our goal of 8.
