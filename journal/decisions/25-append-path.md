# The append path: what a millisecond and a CPU second are spent on

After [09](../measurements/09-append-path-tuning.md), `peak` had a p50 of 3.3 ms and a p99 of 8 ms, against goals of 2 and 5. Commit `231e33e` has the
switches and the stage probes of these trials. Each row is **one** run of 24 or 25 s, measured from second 14, on a
32-core guest. Equal settings differ by about 1 ms in p99, and by more when the host is busy.

## Where the time goes

| Stage, with all changes below | p50 / p99, ms |
| --- | --- |
| A batch waits in the client | 0.95 / 3.7 |
| Request to response, at the client | 2.0 / 6.0 |
| The same at the leader | 1.7 / 5.1 |
| Entry appended to committed | 1.2 / 3.1 |
| A replica's flush, with the wait for its previous one | 0.8 / 2.3 |
| `pwrite`, `fdatasync` | 0.26 / 0.8, 0.21 / 0.8 |

No stage dominates. A record passes eight thread wakeups and three queues that each wait for the previous group.

## Roofline for CPU

| Cost | Measured | At 150,000/s with 3 readers |
| --- | --- | --- |
| Sending on loopback | about 0.55 s/GB | 1,050 MB/s: 0.6 cores |
| Receiving, checksums, the copy into aligned blocks | about 0.3 s/GB | 750 MB/s: 0.2 cores |
| One write and flush, with its exits from the guest | about 0.15 ms | 0.75 cores per 1,000 rounds/s |
| One append request and its response | about 0.03 ms | 0.3 cores per 10,000 requests/s |

The first two are rough readings of thread times. They alone are 5 to 6 s per million records, and the goal is 8. That
leaves about 300 rounds and 5,000 requests a second, which means a latency near 10 ms. On this machine the goals for
cost and for latency exclude each other. We chose latency. The cheapest setting that we tried (one round in flight, all
connections on the log's loop) took 17.6 s per million, at a p50 of 4.8 ms and a p99 of 10.3 ms.

## Trials

| Change | p50 | p99 | CPU s per million | Kept |
| --- | --- | --- | --- | --- |
| Start | 3.45 | 8.7 | 37 | |
| The benchmark's readers get their own loops | 3.34 | 8.5 | 37 | yes |
| and a session sends its next batch once that holds 8 KiB per unanswered batch | 2.87 | 8.0 | 38 | |
| The same with 4 KiB (and a polling switch that a bug kept almost inactive) | 2.28 | 6.5 | 39 | yes |
| 8 KiB, 8 rounds at least 0.5 ms apart | 2.76 | 7.7 | 38 | no |
| 8 KiB, 2 rounds, one loop for appenders | 2.61 | 6.7 | 34 | no: that loop is 72% busy |
| 8 KiB, 2 rounds, appenders on the log's loop | 2.83 | 8.1 | 28 | no: that loop is 94% busy |
| *Another guest*, 4 KiB | 3.08 | 9.4 | 40 | |
| and consecutive flushes stay on one thread | 2.80 | 8.3 | 41 | yes |
| and 2 rounds instead of 4 | 2.59 | 7.9 | 38 | yes |
| and instead 4 loops for appenders | 2.73 | 8.4 | 44 | no |

Four rounds did not commit sooner than two, because a replica flushes one group at a time.

## Wrong guesses

- For `light`, we expected the journal commits of newly allocated extents to dominate, and wrote 256 KiB of zeros ahead
  of small writes. `fdatasync` took 0.30 ms with and without. What `light` pays for is wakeups of idle virtual CPUs,
  and code that 200 calls a second do not get compiled within the run: a flush cost 0.13 ms of user time.
- The first version of the client's rule lost a wakeup when a session's window emptied, and 2% of the records waited for
  a 1 s timer. Three runs with the same p99.9 to within 2 ms gave it away.

## Sending from other loops

The log's loop copies each entry into four sockets in turn. At 150,000/s, giving the sockets to other loops gained
nothing (p50 4.1 against 3.0 ms, on a busy host). At 240,000/s on the disk and 400,000/s on tmpfs, the runs with other
loops had a p99 of 9.3 and 7.4 ms and those without were overloaded. Those two pairs are weak evidence, since each
overloaded run came first and met memory and disk blocks that had never been written. A link now moves when it sends
more than 200 MB/s.

With that rule and 22 s of warm-up, one run each sustained 300,000/s on the disk at a p99 of 8.8 ms, and 600,000/s on tmpfs at 8.1 ms.
We did not repeat them without the rule, so its own gain is still unknown. The cost fell from 30 CPU seconds per million at 150,000/s
to 20 at 200,000/s, where the rule begins to apply; with p50s of 2.2 and 3.2 ms, larger batches may explain that.
