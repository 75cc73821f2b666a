# Connect's dead letters were lost under another client id

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** With `producer.client.id` set, every dead letter was refused, and the sink's checkpoint passed them.

**Cause.** The listener [recognizes that producer](connect-dead-letters-refused.md) by its default client id.

**Fix.** A log that Connect's `connector-dlq-adminclient-` creates gets `allow-non-idempotent`.

A queue that exists already needed [another fix](dead-letters-lost-in-existing-queue.md).

**Cost.** Any producer may write to that log without idempotence.

**Test.** `DeadLetterTest.storesDeadLettersUnderAnyClientIdInAQueueThatConnectHasCreated`.

**Replaced** by [a retriable refusal](../../decisions/450-retriable-refusals.md); the fix and its test are removed.
