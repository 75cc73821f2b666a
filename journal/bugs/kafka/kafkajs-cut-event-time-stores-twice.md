# kafkajs stored a retry twice after a batch with an event time was cut

**Found by** an independent model-run test of the Kafka clients: 8 of 8 producers.

**Cause.** `ClaimedTopic` took the timestamp of an acknowledged batch that was cut for a send time, and so ruled out the first attempt, whose timestamp was lower.

**Fix.** A cut batch rules out only other cut batches. Two further paths were found by reading, after one duplicate under random faults that nobody has reproduced:

- A cut first attempt was ruled out by another send's later event time. It now must also precede the request.
- Three equal assignments count as a fixed partition, but attempts whose check had failed in between were not noticed. They now restart that count. This has no test.

**Second fix.** If the first attempt was cut before its retry, the retry grouped its records differently, and an earlier send had a future event time, timestamps still ruled it out. kafkajs 2.2.4 then stored a
record twice, and the send failed. From format 4 on, a log keeps the append time of each producer's last batch. One batch now rules out another only if their append times have the order of their timestamps. A timestamp
that exceeds its append time counts only if the other one does too, as with a client's clock that is ahead. Either check suffices, so a duplicate needs both leaders' clocks that differ by more than the time
between the two sends, and a wrong clock of the client or a leader's clock that is behind.

**Rejected.** Without any rule, a producer whose batches are cut needs one retry per partition on each new connection, which failed its sends [before](kafkajs-redistributes-retry.md).

**Cost.** 8 bytes per producer in a state checkpoint. After a future event time, or with leaders' clocks that differ, a new connection can take further retries if last batches were cut.

**Test.** `ChangedRetryTest.refusesARetryThatContinuesAfterACutBatchWithAFutureEventTime`, `refusesARetryWhoseCutAttemptHasAnEarlierEventTimeThanAnotherSend` and
`refusesARegroupedRetryOfACutAttemptAfterASendWithAFutureEventTime`; the script `kafkajs-retry-after-future-event-time`.
