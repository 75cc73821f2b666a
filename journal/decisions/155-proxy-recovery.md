# Recovery of proxies from a lag

## Problem

With 15 proxies and 120 readers on emulated links, a lag of a few seconds did not end. Two of three plain runs gave readers 64% and 71% of the rate, the second with
`limit-readers=false`, so that limit was not the cause. Pausing all proxies for 3 s made the failure repeatable, and traces of such runs showed this sequence:

1. Readers left their silent proxies, and filled the replicas' links.
2. A proxy accepted a reader only once it had reached the end of the log, which those readers prevented.
3. After 3 s without a record, its own pause included, a proxy dropped its cache and restarted at the end. Every reader then missed the cache.
4. While proxies caught up, they kept moving slots. A moved slot's queue is sent twice, and the window of 32 MiB held 2 s of the stream.

## Changes

They are in commit `6d967e5d`. They help only in part (see [entry 159](159-flat-forwarding.md)), and let a proxy's floor be older by two round trips.
`babac955` adds the simulator scenario that still fails.

- A barrier at a proxy waits for no record. The subscription reports the true end, and its reads wait.
- A proxy gives up after 3 s only if the replicas do not answer, and otherwise after 10 s.
- A proxy compares a source's lag with the median of its sources. The credit of stripes covers 0.5 s of the delivered rate, but at least 8 MiB and 32 messages.
  Without the last bound, a reader of 1 MiB batches failed `StripedSubscriptionTest`.

Three more changes come from reading the code. Queries and announcements have connections without records. A reader that is behind no longer waits for a barrier
per read when a round trip exceeds 100 ms. A client avoids only the proxy that failed, and searches twice a second for 10 s after a failure.

## Measurements

One run each with the pause, on a loaded machine. The 12 s of measurement begin 1 s after the last proxy resumes. 15,000 records/s were offered.

| Version | Records/s per reader | Followers' egress, MB/s | Result |
| --- | --- | --- | --- |
| Before | 479 | 41 to 48 | No reader finished |
| All changes except the median and the credit | 13,757 | 30 to 32 | All finished; no cache miss |
| The median, for peers only | 13,441 | 31 to 32 | Slots stayed at peers, but moved among replicas |
| The median for all sources, and less credit | 16,268 | 25 to 28 | Verified |

In the last run the lag still grew for 8 s, to 116,000 records, before it fell. The likely cause is the 8 MiB of credit that each reader had given a replica, which
stays queued after the reader has returned. Readers that all fall behind their proxies' caches still cost the replicas one copy per proxy.

## Still open

When the readers were paused too, seven of 120 did not finish, and two proxies had cache misses. In the simulator, eight proxies with four readers each did not recover
from a pause of 3.2 s: the median lag grew from 2.4 to 6.3 s in 8 s, mostly at about one copy from the replicas. That cause was not found.
