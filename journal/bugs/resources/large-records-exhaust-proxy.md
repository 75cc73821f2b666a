# Late readers of large records exhausted a proxy's direct memory

**Found by** a run of a default proxy at the limit on records.

**How it showed.** 380 paused readers at eleven offsets of a log of 16 MiB records caused 222 `OutOfDirectMemoryError`s in 45 s. Each closed the connection to a node, which other logs share.

**Cause.** Backlog cursors were limited to ten, on the assumption that each holds 1.5 MiB. A batch is sent whole, so each held 32 MiB. Each batch was also copied out of a frame that held nothing else.

**Fix.** A cursor counts as one more per 3.5 MiB of its log's latest batches, and cursors close if batches turn out larger than assumed. A frame that is nearly all records is kept without a copy.

**Cost.** Late readers of 16 MiB batches take turns on two cursors instead of ten.

**Test.** `PausedReadersTest.proxyStaysWithinItsDirectMemoryWithReadersOfTheLargestRecords`.
