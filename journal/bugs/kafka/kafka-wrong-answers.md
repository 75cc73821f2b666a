# The Kafka listener gave outdated or wrong facts

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A fetch reported a high watermark of 2,093 after 20,001 records. A lookup by time ignored the timestamps of records.
Dead nodes were listed as brokers and as in sync, so listing groups timed out. OffsetFetch hid an eviction.

**Cause.** A subscription without credit hears nothing of the end of the log. The index holds append times. Liveness and eviction
were not consulted.

**Fix.** A fetch whose read-ahead has been full queries the visible offset. A lookup scans the records, from the floor and then
from the append time, within a limit. Metadata uses the catalog's list of nodes that are down. An evicted group gets error 44.

**Failed attempt.** Omitting every dead broker, as Kafka does, stopped the kafkajs consumer of `KafkaFaultsSuite`: it has no fetcher for a
preferred replica that is not listed, and no error makes it ask again. The replicas of requested topics therefore stay listed.

**Cost.** One read barrier per fetch while a consumer catches up. The limit of the lookup was [removed later](kafka-lookup-approximate.md).

**Test.** `FetchTest`, `GroupTest.stopsAnEvictedGroupAndKeepsItsCheckpoint`, `BrokerSelectionTest`.
