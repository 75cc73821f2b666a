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
| Giving a slot back to a proxy that was still slow stopped all others | It sends duplicates until it has been current for 0.5 s |
| Some source was nearly always later than the window of 0.2 s | The window covers 0.5 s, and takes its memory from the cache while it is used |
| After a pause of a whole host, the proxy caught up faster than its eight readers, which then missed its cache | The upstream credit follows the fastest reader, for up to 1.5 s |

In the simulator, with one of 15 hosts at 87% of the stream's rate:

| Version | Highest lag at the other proxies, ms | Copies from the replicas, the slow host's own included |
| --- | --- | --- |
| Flat trees | 571, and 52 to 167 at each return of a slot | 4.0 to 5.6 |
| Replacement after 0.2 s, and trials | 162, then at most 14 | 3.2 to 4.5 |
| Backups | 195, then at most 15 | 1.2 to 2.9 |

## What failed

**Waiting 10 s for a late peer while the replicas are congested or the receiver is far behind.** It was meant to keep proxies together while all catch up, which costs one copy
instead of one each. It did not help the simulator's case of all proxies paused, and on real machines one slow host stopped all others for seconds at a time.
