# A partition that refused a registration counted as registered

**Found by** an independent model-run test of the clients. An evicted consumer was registered again with another number of shards. The command succeeded, or said that every partition had it, although one stayed evicted.
A registration that failed with `CONSUMER_EXISTS` had also declared a protected consumer.

**Cause.** A partition answers other shards with `CONSUMER_EXISTS` too, and the check before the first change ignored evicted consumers. The declaration was made although no partition lacked the consumer.

**Fix.** That check compares the shards of an evicted consumer, and nothing is declared if every partition has the consumer.

**Test.** `PartitionedClientTest.refusesARegistrationWithOtherShardsThanAnEvictedPartitionHas` and `refusedRegistrationDeclaresNoConsumer`.
