# librdkafka reports error 14 if an outage follows its assignment

**Open. Found by** a CI run of `KafkaFaultsSuite` on an overloaded machine. No record was lost.

**How it showed.** A member of Debian's librdkafka got its assignment, and three of five nodes were then paused or killed for about 10 s. Its OffsetFetch timed out twice, and then got error 14.
`poll()` returned that error, on which the test's consumer exits.

**Cause, from the client's log.** It retries that request only a few times.

**Not attempted.** Error 88, `UNSTABLE_OFFSET_COMMIT`, may make librdkafka ask again without a limit; check that in its source. The test was not changed, and no test shows this reliably.
