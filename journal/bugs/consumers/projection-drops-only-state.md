# An evicted projection dropped its only state

**Found by** an independent model-run test, by reading; a test then showed it with and without shards. After an eviction and a cut, a projection continued from its memory. A stop or a handover before its next
periodic snapshot discarded that state, and no snapshot covered the deleted records.

**Cause.** Only the interval or the end of the log caused a snapshot.

**Fix.** A projection that finds the floor above what it could restore publishes a snapshot. It asks for the floor before a stop or a handover, since one that is current does not notice its eviction before its next snapshot.
A crash before that snapshot still loses the state, as an eviction permits.

**Cost.** One query for each stop or handover, which an outage delays by up to 10 s.

**Test.** `FiltersAndShardsTest.evictedProjectionPublishesItsOnlyStateWhenItStops`.
