# Fetches reported an old end of the log

**Found by** an independent model-run test of the Kafka listener.

**How it showed.** A node that was cut off answered Sarama's forwarded fetches as an idle log for 70 s. A consumer with a read quota kept the high watermark 1 while 100 records were acknowledged.

**Cause.** A fetch takes its high watermark from its subscription. A forwarded one looked for a new source without end, and a throttled one got no message while its credit was withheld.

**Fix.** A forwarded subscription fails after 3 s without a source, and uses `peer-addresses`. Each fetch of a user with a read quota asks for the end.

**Cost.** One read barrier per partition and fetch for such users.

**Test.** `ForwardingTest.failsAForwardedFetchWhoseReplicasAreGone`, `SecurityTest.reportsTheCurrentEndToAThrottledConsumer`.
