# A static member of librdkafka ended after a pause of the coordinator

**Found by** an independent model-run test of the Kafka listener.

**How it showed.** After a pause about as long as `session.timeout.ms`, a consumer with `group.instance.id` got the fatal `FENCED_INSTANCE_ID`.

**Cause.** At its own session timeout librdkafka clears its member id, and then commits the revoked partitions with its instance id
(librdkafka pull request 5585). The coordinator still had that instance under the old member id.

**Fix.** Only a member id that the coordinator assigned can be fenced; an empty one gets `UNKNOWN_MEMBER_ID`, and the client joins again.
According to that pull request Kafka itself sends the fatal error here. Also, a join whose connection has closed no longer replaces the instance.

**Test.** `GroupTest.doesNotFenceAStaticMemberThatHasDiscardedItsMemberId`. The closed connection has no test.
