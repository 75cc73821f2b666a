# A kafkajs retry was stored twice after its producer had expired in one partition

**Found by** reading how a node that is short of memory forgets producers.

**Cause.** kafkajs sends the retry of a record without a key to another partition. The check of the other partitions took an expired producer for one that had never written there.

**Fix.** A log describes an expired producer by the highest timestamp of all expired ones. Unless a later send is stored, the check refuses a request with keyless records, as the expired partition itself would.

**Cost.** Such a producer fails at its first check, instead of at its next send to that partition.

**Test.** `ChangedRetryTest.refusesAKeylessRecordInAnotherPartitionAfterTheProducerHasExpired`.
