# librdkafka reported error 14 if an outage followed its assignment

**Found by** a CI run of `KafkaFaultsSuite` on an overloaded machine. No record was lost.

**How it showed.** A member of Debian's librdkafka got its assignment, and three of five nodes were then paused or killed for about 10 s. Its OffsetFetch timed out twice, and then got error 14.
`poll()` returned that error, on which the test's consumer exits.

**Cause, from the client's source.** The first guess, a limit of retries, was wrong: it retries error 14 without a limit, but only while its assignment is unchanged. After a change, such as the
loss of its partitions at the session timeout, it reports any error of the whole response, and does not ask for those partitions again.

**Fix.** A client that names librdkafka or a binding gets error 88 and offset -1000, its constant for the stored offset, for the partition, and no error for the whole response. It then asks again.

**Failed first: error 88 with the usual offset -1 skips records.** The client queues the partition again with the offset of the response, and so applied `auto.offset.reset` and started at the end.
Only the run with the real client showed that.

**Rejected.** Error 88 for the whole response is reported like 14. Error 88 for all clients: the admin client of kafka-clients omits such a partition silently, and Sarama retries only 14.

**Test.** `fault-tests/regressions/librdkafka-reports-outage-after-reassignment.py`, which got error 14 before the fix, and `UnavailablePartitionTest`.
