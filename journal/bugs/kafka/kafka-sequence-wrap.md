# The sequence wrap accepted a gap

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** Sequence 0 was accepted while the record with sequence 2^31 - 1 was missing.

**Cause.** kafkajs wraps one number early, and the log allowed that to every client.

**Fix.** The early wrap needs the connection to have acknowledged the previous batch and never to have carried sequence 2^31 - 1.

**Cost.** A kafkajs producer that reconnects exactly at its wrap fails, and must be created again.

**Test.** `ProducerTableTest.refusesSequenceZeroWhileTheLastSequenceIsMissing`, `AcknowledgedBatchesTest`.
