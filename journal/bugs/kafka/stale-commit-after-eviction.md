# A stale Kafka commit passed the registration of an evicted consumer

**Found by** a model that read the code; reproduced in a unit test.

**Cause.** Only a registration below the evicted checkpoint suspended commits without a generation. The evicted reader can have read on, so its commit also skips records above a higher registration.

**Fix.** In format 4, any registration of an evicted consumer below the log's end suspends them.

**Cost.** Readers with `assign` then need `consumer resume`.

**Test.** `KafkaCommitsTest.suspendsAnEvictedConsumerThatIsRegisteredBelowTheEndInFormat4`.
