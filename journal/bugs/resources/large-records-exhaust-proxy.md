# Late readers of large records exhausted a proxy's memory

**Found by** [runs](../../measurements/325-remaining-limits.md) of a default proxy with hundreds of paused readers. Each `OutOfDirectMemoryError` closed a connection that other readers share.

| Load | Effect | Cause | Fix |
| --- | --- | --- | --- |
| Records of 16 MiB at eleven offsets | 222 errors in 45 s | Backlog cursors were limited to ten, on the assumption that each holds 1.5 MiB. A batch is sent whole, so each held 32 MiB, and copied them | A cursor counts as one more per 1.25 MiB of its log's latest batches, up to five. A frame that is nearly all records is kept without a copy |
| Records of 3.5 MB | 11,908 errors, and a current reader waited for 14 s | The quota for outgoing records counted equal offsets once. But a cursor fetches a new copy each time, and paused readers held them all | Only records from the cache count once |
| Every kind of reader at once, with filters on batches of 15 MB | The proxy exited for lack of heap | The shares took 66 of 96 MiB, and none counts decompressed batches | The heap may grow to 128 MiB, of which the shares ignore 32 |

Tighter cursors did not help the second load. The caches now also shrink on a timer, since no entry can arrive while the memory is exhausted.

**Cost.** Late readers of 16 MiB batches take turns on two cursors instead of ten. Those that share a cursor each count toward the quota. With every share full, the proxy peaked at 515 MiB.

**Test.** `PausedReadersTest.proxyStaysWithinItsDirectMemoryWithReadersOfLargeRecords`. The heap has none.
