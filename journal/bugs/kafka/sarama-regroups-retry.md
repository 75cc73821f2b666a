# Sarama's producer failed for good after a node was killed

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** Every later record of one partition got error 87, long after the cluster had recovered.

**Cause.** Sarama groups retried records into other batches under their original sequences, and never starts a new epoch. The log refused a batch that overlapped stored ones, and the listener turned a repeated gap into a permanent error.

**Fix.** `RegroupedRetries` compares the overlap with the stored records, and appends the rest as a batch of its own. A gap stays retriable for Sarama.

**Cost.** Such records are reported without an offset, and the rest is not stored byte for byte. It needs format 4. A record that Sarama itself gives up still leaves a gap that only a new producer passes.

**Test.** `ChangedRetryTest.storesOnlyTheNewRecordsOfARegroupedRetry`.
