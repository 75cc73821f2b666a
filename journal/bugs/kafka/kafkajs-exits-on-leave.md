# kafkajs ended its process when it left a group

**Found by** a run of `KafkaFaultsSuite`, which failed with an exit of the kafkajs consumer.

**Symptom.** `consumer.stop()` just after a change of coordinator ended Node.js with an unhandled `NOT_COORDINATOR`. kafkajs also calls
that method itself when it restarts a consumer.

**Cause.** In kafkajs 2.2.4, `leaveGroup/v3/response.js` calls the asynchronous `parseV2` without `await`. An error of the whole response
is thus a rejection that nothing can catch. The listener sent one, as Kafka does.

**Fix.** A single member that leaves gets the error only in its own entry, which kafkajs handles and ignores.

**Cost.** An admin client that removes one member by its id at a former coordinator reports the error instead of retrying.

**Test.** `FailoverTest.keepsSessionsAndCheckpointsThroughAnOutage`.
