# A Kafka producer with event times could get a batch stored twice

**Found by** a model-run review of [the rule for new epochs](kafka-producer-fenced.md). It was reproduced with single requests, not with a stock client.

**Symptom.** A batch with timestamp 100 was stored but unanswered. On a new connection, batches with 50 and 100 were acknowledged. The first batch came
again in a new epoch, and was stored again.

**Cause.** A connection assumed that no batch before its first one had a later timestamp, which holds only for send times.

**Fix.** `Appended` carries the highest timestamp of the producer's earlier records, which the log already had. A connection vouches for a new epoch
only if its first record is newer than the first such value.

**Cost.** One field in each acknowledgement. The answer to a retry has no value, so a connection that has acknowledged only retries vouches for nothing:
the new epoch must then be newer than all stored records.

**Test.** `ProduceTest.fencesANewEpochThatMayRepeatABatchOfAnotherConnection`, `AcknowledgedBatchesTest`.
