# A consumer was evicted while the forecast said never

Found by an independent model-run test of the monitoring. The consumer kept up, but its snapshot was old.

**Cause.** Evictions had begun to count a consumer's snapshot, and the forecast still counted that snapshot toward the refusal.

**Fix.** A snapshot that only evictable consumers need counts toward the eviction, by the same predicate as the eviction itself.

**Test.** `FullLogTest.forecastsTheEvictionOfAConsumerWhoseSnapshotHoldsTheFloor`, seen to fail.
