# A new producer epoch repeated a batch that a paused leader had not answered

Found by an independent model-run test of [this fix](../consumers/refusal-fences-other-log.md), of which it is a regression.

- **Symptom:** kafka-clients stored a record twice, after a paused leader, five more batches and one oversized record.
- **Cause:** five acknowledged batches were taken as proof that no earlier one is open. The client's limit counts per connection.
- **Fix:** the connection remembers where its run of batches began. Unless that is sequence 0, the new epoch's first record must be
  newer than that start and within the times of the last batch. Otherwise the producer is fenced.
- **Still open:** event times can meet that condition by chance. An exact rule needs the producer's highest timestamp before the
  run, which the log could return with the run's first acknowledgement.
- **Test:** `AcknowledgedBatchesTest.excludesABatchOfAnotherConnection...`, seen to fail.
