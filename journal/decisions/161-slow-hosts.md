# Proxies on uneven machines

## Problem

With flat trees, the full job still collapsed on separate machines within seconds of reaching 150,000 records/s. Some of the 15 hosts waited up to four cores for their
hypervisor, and paused for hundreds of milliseconds. Each proxy printed its sources' slots, lag and credit twice a second. Those traces showed, in this order:

| Observation | Change |
| --- | --- |
| A proxy that was behind stopped forwarding, since its own slots shared its window | Those slots have a window of their own, and a replica of their own |
| A peer that asked for a stripe beyond the cache made the proxy fetch the whole stream | It is refused, and told so when it subscribes. The forwarded stripes are kept, for 2 s instead of 0.5 |
| Proxies ran out of direct memory, and closed connections | Stripes are copied out of the socket's buffer. Pool chunks of 1 MiB peaked at 190 to 265 MB, and those of 4 MiB at 260 to 335. One arena instead of four changed nothing |
| All 14 children of a late proxy read its slots from the replicas. Beyond the cache each needed a scan of the whole stream, and they shared a budget of two streams per node | One child reads them and is the backup of the others. Recent disk reads are kept for more readers, and the nodes' cache is 256 MiB |
| Giving a slot back to a proxy that was still slow stopped all others | It sends duplicates until it has been current for 0.3 s, or longer after repeated failures |
| Some source was nearly always later than the window of 0.2 s | The window covers 0.4 s |
| After a pause of a whole host, the proxy caught up faster than its eight readers, which then missed its cache | The upstream credit follows the slowest reader that advances, for up to 1.8 s of added lag |

In the simulator, with one of 15 hosts at 87% of the stream's rate:

| Version | Highest lag at the other proxies, ms | Copies from the replicas, the slow host's own included |
| --- | --- | --- |
| Flat trees | 571, and 52 to 167 at each return of a slot | 4.0 to 5.6 |
| Replacement after 0.2 s, and trials | 162, then at most 14 | 3.2 to 4.5 |
| Backups | 195, then at most 15 | 1.2 to 2.9 |

## What failed

**Waiting 10 s for a late peer while the replicas are congested or the receiver is far behind.** It was meant to keep proxies together while all catch up, which costs one copy
instead of one each. It did not help the simulator's case of all proxies paused, and on real machines one slow host stopped all others for seconds at a time.

**Waiting 1 s once a third of the slots had left their peers.** A backup then waited for its own limit, and its children for theirs. One frozen host became a stall of 1.5 s
everywhere, after which no cache had the missing batches. Pings that told a paused peer from a waiting one went too. One rule is left: a peer is replaced when it has not reached
the median source's offset of 0.2 s ago, unless it is gaining.

**Following only the fastest reader, and lending the cache's memory to the window.** This was the last cause of the collapse, and the hardest to see. At the step from 30,000 to
150,000 records/s the readers' JVMs were slow and uneven, so nearly every host had a reader beyond its cache. Each such reader cost a copy of the stream from the replicas.
With the limit on readers that starved the proxies' own slots, and without it the appends fell to about 115 MB/s. Following the slowest reader took the number of hosts that held the rate
from none of 15 to 13, on the same machines.

## What remains

A proxy that is more than 2 s behind reads stripes from the replicas' disks, and each of four replicas reads the whole stream for it. Their budget of 300 to 512 MB/s per node
kept two such proxies at just the stream's rate, so they never caught up. Stripes of consecutive offsets for cold reads would quadruple that capacity.

## Two late corrections

After the session window changed, two scenarios missed their limits. Both had passed by the luck of their seed, and both showed a real weakness.

| Weakness | Change | Effect in five seeds |
| --- | --- | --- |
| A reader's first source kept a few slots behind its queue of the whole stream, which held up all others for a second | Such a source loses all slots, and stripes start after 0.15 s of congestion | Lag after 2 s: at most 9 ms, instead of up to 407. Earlier stripes alone left 475 |
| Among six proxies a link carried 16 slots, so the slowest link limited a common catch-up to 1.6 times the stream | A proxy forwards at most its even part, here 12 | Current 2 to 3.5 s after a common pause of 1.5 s, instead of 3 to 3.5; 1.3 copies from the replicas instead of 1.1 |

Moving the first source's slots as soon as it was overtaken, and spreading a root's slots over the replicas, gave mixed or worse results.
