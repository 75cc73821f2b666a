# Filters and readers of many partitions made a read proxy exit

Found by independent model-run tests of proxies: filtered reads of 16 MiB batches, and 36 HTTP readers of 512 idle partitions.

**Cause.** Every event loop decompressed without a reservation, subscriptions counted toward no budget, and a client kept the route of every
log that it had used.

**Fix.** A batch above 1 MiB needs one of the process's `LargeBatchPermits`, of which there is one per 256 MiB of heap. Subscriptions may
take 1/5 of the heap, and an HTTP read reserves 4 KiB per partition. A client keeps its newest 8,192 routes, and older ones only while they
are in use.

**Cost.** A default proxy filters one large batch at a time, and its other event loops wait if they have one too.

**Test.** `SubscriptionLimitTest`, `LogRouteTest`, `CompressionTest.decompressesOnlyUpToTheGivenLimit`.
