# A Kafka producer stalled on a log that was created again

Found by an independent model-run test of the Kafka clients.

- **Symptom:** a running producer stored nothing until its delivery timeout, 120 to 300 s; kafkajs never recovered. A restore did the same.
- **Cause:** a sequence gap always got a retriable error, although the missing batches had been acknowledged and would never be sent again.
- **Fix:** clients retry in order, so a second attempt of the connection's lowest unacknowledged sequence has no pending predecessor. A log that
  does not know the producer starts at that sequence. One that knows it answers error 87, after which clients raise their epoch.
- **Rejected:** accepting the first attempt, as Kafka does, loses a predecessor that is still at a former leader. Error 59 is fatal in
  librdkafka for a batch that it has retried, and kafkajs never raises its epoch.
- **Cost:** one retry. After a restore one batch fails, and kafkajs needs a new producer.
- **Test:** `ProduceTest.acceptsTheEarliestRetriedSequenceOfAProducerThatTheLogDoesNotKnow` and `failsARetryWhosePredecessorsAreMissing`.
