# kafkajs stored a retry twice after a batch with an event time was cut

**Found by** an independent model-run test of the Kafka clients: 8 of 8 producers.

**Cause.** `ClaimedTopic` took the timestamp of an acknowledged batch that was cut for a send time, and so ruled out the first attempt, whose timestamp was lower.

**Fix.** A cut batch rules out only other cut batches. Two further paths were found by reading, after one duplicate under random faults that nobody has reproduced:

- A cut first attempt was ruled out by another send's later event time. It now must also precede the request.
- Three equal assignments count as a fixed partition, but attempts whose check had failed in between were not noticed. They now restart that count. This has no test.

**Open.** If the first attempt is cut before its retry, the retry groups its records differently, and an earlier send had a future event time, timestamps still rule it out. Without that rule,
a producer whose batches are cut needs one retry per partition on each new connection, which failed its sends [before](kafkajs-redistributes-retry.md).

**Test.** `ChangedRetryTest.refusesARetryThatContinuesAfterACutBatchWithAFutureEventTime` and `refusesARetryWhoseCutAttemptHasAnEarlierEventTimeThanAnotherSend`.
