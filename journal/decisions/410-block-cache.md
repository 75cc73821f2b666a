# The proxies' block cache

[The main job collapsed](../measurements/400-main-job-at-full-size.md) because a proxy kept 0.6 s of the log, and every
reader outside that window cost another copy from the replicas. Pacers, forwarding plans and waiting rules tried to keep
120 readers inside it. Now a proxy fetches each [block](401-blocks.md) once, whatever its readers do, and they follow in its
cache. [Entry 411](../measurements/411-emulated-job-on-the-block-cache.md) has the results.

## Who asks whom

| Option | Judgment |
| --- | --- |
| Pull what peers announce, and go to a replica after a delay by rank | The probe's rule. Each hop waits for a whole block and an announcement, and its p99 was 91 to 173 ms. Not built |
| A replica names a holder | A round trip per block, and state on the replicas. Not built |
| **A rank per unit, which every proxy computes** | Chosen. The requests are sent before the unit exists, and each part is passed on as it arrives |

A proxy waits only for a peer of a higher rank, so waits form no cycle, and the highest asks a replica. The rank is a hash
rather than a rotation, because two proxies then agree on it even while they know different members. A peer that already
holds a unit comes before any rank. That one rule covers a late host, which asks only holders, and hosts that are late
together, which move as a group and take one copy.

Above 17 proxies they form a ring by rack, and each has 16 peers at geometric distances. The rank then starts with the hops
from the unit's root. Among direct peers the rack counts only for holders: a rack of three would otherwise put a third of
the log on each of its links. Each site therefore still receives several copies.

`ProxyFleet` runs the scheduler alone on the measured links. Its lags, before the changes below:

| Case | p50; p99 at 15.6 MB/s, in ms | At 156 MB/s | Copies from replicas |
| --- | --- | --- | --- |
| 15 proxies | 22; 41 to 43 | 6; 9 | 1.00 to 1.04 |
| A replica and a peer pause, and a peer is killed | 21 to 22; 116 to 119 | 6; 82 | 1.00 to 1.02 |
| Five hosts catch up; the others | 19; 39 to 45 | 5; 107 | 1.05 to 1.07 |
| All catch up; afterwards | 21 to 22; 41 to 45 | 6; 9 | 1.08 to 1.31, including the catch-up |
| One host sends slowly, one receives slowly; the others | 20 to 25; 40 to 178 | 7; 102 | 1.06 to 1.08 |
| 120 proxies | 36; 56 | Not run | 1.10 |

The limits in `BlockSchedulerTest` were set from these runs, with a margin.

## Where the bytes are

The plan was a file for everything, sent by `sendfile`. The probe had measured no difference between that and a mapping.
A file on a disk is written back whether or not anybody needs it, and a slot cannot be reused while a socket refers to its
pages. The cache is therefore direct memory in segments of 4 MiB, which readers are sent views of, and a segment goes to an
unlinked file only if a local reader still needs it. `sendfile` itself was not measured in the product.

## What went wrong

- **Late hosts received a seventh of their blocks twice.** After a pause of 30 s, two hosts' links were full at 23.7 MB/s,
  yet they repeated 25 requests a second and one was still 5 s late after 90 s. A unit arrives in several parts, and each part after the
  first counted as the prompt answer to a later request. The model had sent units whole. With parts and a 1% loss it showed 1.11
  copies. Waiting longer during a backlog gave 1.00, and so did counting a complete unit once. Only the second was kept.
- **A resumed host's readers left their proxy,** whose announcement had expired, for one in the rack. That was inferred from a
  lag that grew by 8 s, the interval of their search. They now keep a proxy that answers their ping.
- **Weighting replicas by latency** halved the lag beside one very slow link. But a request for a future unit has almost no latency, so
  one replica got 22 of them at once, and the lag of a proxy rose to 390 ms. A damped weight gave 174. It was removed.
- **After faults the replicas sent 1.2 to 1.7 copies for 6 s.** A peer was judged by its last latency against the present mean, which
  falls when a backlog ends, and an avoided peer is not measured again. Judging each answer at its time gave 1.01 to 1.05.
- **An independent model-run test** found that a paused reader's views of 16 KiB each kept a segment allocated, nine times the
  limit in all. Views now need a sixteenth of a segment. It also found that fetches which wait for an archive took all eight
  turns, for every log. Those no longer count.
