# The append path: counts, limits, and changes that gained nothing

`peak` had a p50 of 2.3 ms, and `light` 2 to 3 ms on two cores. We counted first, and then tried each change by itself. Unless stated, each
figure is **one** run on an otherwise idle 32-core guest, with 6 measured seconds after 13. Runs that waited for the host are left out.

## Counts

| Per second | `peak` | The least at this number of rounds | `light` | The least |
| --- | --- | --- | --- | --- |
| Append requests | 52,000 | One per session and round that has records | 200 | 200 |
| Rounds | 1,520 | | 190 | |
| Writes, each with a flush | 7,260 | 7,600, or 4,560 on a majority | 910 | 950, or 570 |
| Context switches of the servers, on a loaded machine | 30,000 | | 8,100 | About 3,800: three per replica and one per report |

A round already costs one write and one flush per replica. The servers allocate about 50 MB/s together, and the leader collects once in 3 s.

| Server CPU time, on a loaded machine | `peak` | `light` |
| --- | --- | --- |
| The JVM's compilers | 1.2 of 4.7 cores | 0.9 of 1.8 cores |
| Of the rest: socket sends and receives | 39% | 11% |
| Encoding and decoding of messages | 2% | 7% |
| Write threads | 16% | 15% |
| Services | 2% | 7% |

The profile of `light` is flat, and over 70% of it is user time: at that rate nearly all code is still interpreted or collects profiles.
[132](132-early-compilation.md) follows from that.

## A timeline of `peak`

| Stage | p50 / p99, ms |
| --- | --- |
| Intended send time to acknowledgement | 2.31 / 6.5 |
| Request to response, at the client | 1.98 / 4.9 |
| The same at the leader | 1.64 / 4.0 |
| A round, appended to committed | 1.19 / 2.6 |
| A replica's flush, with the wait for its previous one | 0.74 / 2.3 |
| `pwrite`; `fdatasync` | 0.20 / 0.6; 0.20 / 0.7 |

| Event | Overlaps the slowest 2% | Overlaps any append |
| --- | --- | --- |
| Maintenance after a segment start | 21 to 44% | 7% |
| Deletion of segments | 12 to 20% | 2% |
| A collection in the leader or the load generator | 10 to 25% | Under 1% |
| A `drain` of over 0.5 ms, which can also be the effect of a slow round | 35 to 54% | 6% |

## Asynchronous writes

`bench/flush-limit.c` measures the time until three of five event loops know that their write is durable, without a network or a JVM.

| p50 / p99, µs | 4 KiB every 4 ms | 128 KiB, 0.1 ms apart |
| --- | --- | --- |
| `pwrite` and `fdatasync` on another thread (today) | 710 / 892 | 555 / 923 |
| The same on the loop, which a stalled disk would block | 661 / 1,010 | 486 / 723 |
| Linux AIO with `RWF_DSYNC` | 627 / 1,141 | 640 / 821 |
| io_uring with `RWF_DSYNC` | 562 / 833 | 487 / 685 |

io_uring would save 0.07 to 0.15 ms: 3% of the p50 of `peak`, and at most 10% of `light`'s. It halves the process's CPU time per write, but this
disk has no forced unit access, so a kernel thread, which we did not count, still flushes. It also bypasses stall injection through the C
library. **It was not built.** The probe also shows that a p50 of 0.9 ms is out of reach on this guest with blocking calls: the flush and the
load generator's own wakeup, 0.12 ms, leave under 0.1 ms for four messages.

## Trials

| Change | p50 | p99 | Server cores | Decision |
| --- | --- | --- | --- | --- |
| None | 2.31 | 6.5 | 6.2 | |
| Six rounds in flight instead of two | 2.25 | 6.2 | 6.8 | No: a round then takes 1.31 ms |
| A session's next batch needs a quarter of its unanswered bytes, which paces it over the round trip | 2.36 | 6.4 | 6.2 | No: 6% fewer requests, and no less CPU time |
| The next write overlaps the previous flush | 2.40 | 6.1 | 6.0 | No |
| Huge pages, and all compilation thresholds at a fifth | 2.06 | 5.6 | 6.3 | See [132](132-early-compilation.md) |
| That, six rounds, pacing and [polling](131-run-to-completion.md) | 1.89 | 5.5 | 9.3 | No |
| and overlapping writes | 2.14 | 7.5 | 9.2 | No: 23% more writes raised `fdatasync` to 0.27 ms |

We expected overlapping writes to help at least after stalls, but `stall` had a p99 of 7.1 ms with them and 5.6 without. The commit "Write a
log's next entries while its previous ones are flushed" has them.

For `light`, codecs from composed method handles, without reflection or boxing, gave a p50 of 1.52 ms on 1.37 cores, against 1.32 ms on 1.21. The commit
"Encode frequent records without reflection or boxing" has them. Commit notices only to followers with readers gave 1.49 ms on 1.21 cores, against 1.52 on
1.37. They let `local` reads lag by a heartbeat, so they remain a part of `coalescing`. Cumulative acknowledgements were not tried: a
connection's acknowledgements of one loop iteration already share one system call.

## The setting for cost

`coalescing=always` did little for one log, because its iteration interval followed the number of busy logs. It now applies the whole interval to every
loop. `cost` then took 23 CPU seconds per million records at a p50 of 7.3 ms; the default took about 34 on other guests. An interval of 2 ms gave 17 at 11 ms.

## The slowest requests

These runs did wait for the host, so their medians are too high.

| Case | Timeline |
| --- | --- |
| Three followers stall together for 300 ms, three times | The first acknowledgement follows the stall's end by 1 to 2 ms. The backlog is acknowledged after 159, 176 and 221 ms. The sessions' windows were full, so all five replicas must write it: 355 to 422 MB, with the records that arrive meanwhile. At the disk's 2.2 GB/s that takes 161 to 192 ms |
| Records of 1 MiB among small ones | A write of over 900 KB takes 1.25 ms instead of 0.24, on all replicas at once. One overlaps 35% of all appends and 52% of the slowest 2%. Later records wait for it, since the log has one order. That does not explain the whole p99 of 22 ms |
| An eviction on a nearly full disk | See [133](133-cut-on-a-full-disk.md) |
