# A consumer with a rack stayed on a dead replica

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** librdkafka 2.0.2 and kafkajs read nothing, without an error, after the follower in their rack was killed.

**Cause.** They keep a preferred replica for five minutes, whether or not it answers.

**Fix.** Only clients that are known to return to the leader are redirected, as for proxies. The search for a substitute replica, which served the others, is removed.

**Cost.** Other clients read from the leader, across racks.

**Test.** `FailoverTest`.
