# Sarama's producer failed for good if its retried batch was cut

**Found by** an independent model-run test of the Kafka clients, as a lead.

**How it showed.** Sarama 1.22 lost the response to a stored batch, which was then cut. Its retry had one further record. Both got error 87, and every later record of that partition failed on the gap.

**Cause.** [A regrouped retry](sarama-regroups-retry.md) was compared only with records that could still be read.

**Fix.** If those are cut, `RegroupedRetries` compares the start of the retry with the hash that the log keeps of the last batch.

**Open** if the retry divides that batch. No hash covers a part, and a success [by the sequence alone](sarama-new-records-under-sequence-zero.md) has lost records. Sarama repeats a batch unchanged after a retriable error.

**Test.** `ChangedRetryTest.storesTheRecordsThatARetryOfSaramaAddsToACutBatch`, and the script `sarama-retry-of-cut-batch`.
