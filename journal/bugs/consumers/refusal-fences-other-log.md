# One oversized record fenced a Kafka producer on its other logs

Found by an independent model-run test of the Kafka fixes. A regression of [this fix](../kafka/new-epoch-stores-twice.md).

- **Symptom:** a kafka-clients producer with default settings died with `ProducerFencedException` in 4 of 8 trials at 20,000 records/s.
- **Cause:** a client raises its epoch for all logs. In a busy one, the first record of the new epoch shares its millisecond with the last
  stored record, and the listener then required a refusal in that same log.
- **Fix:** the refusal is no longer evidence. kafka-clients, which names itself in ApiVersions, closes a connection whose response it discards,
  so the acknowledgements of the connection suffice. For other clients the listener reads the last five batches, which are all that a client
  can have unanswered, and fences only if one holds a record with the same timestamp and content. That also ends the duplicates with
  librdkafka's `socket.max.fails=0`.
- **Cost:** up to five reads per new epoch. A librdkafka batch still fails, and its producer continues, if it begins an epoch with a record
  that equals a recent one in both timestamp and content: the request is the same as that of a repetition.
- **Test:** `ProduceTest.acceptsANewEpochOfKafkaClientsWithoutARefusalInThisLog`, `acceptsANewEpochWhoseFirstRecordDiffersFromTheStoredOnes`
  and `fencesANewEpochThatRepeatsARecordWithTheTimestampOfARefusedBatch`.
