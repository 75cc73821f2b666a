# A librdkafka member undid a rewind

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** While the application processed record 99, an operator rewound the group to 0. The commit of 100 was accepted, and a successor replayed nothing.

**Cause.** Without a rebalance callback, librdkafka joins again on its own thread. The old commit then has the new generation.

**Fix.** `LostMembers` notes the members that were removed without leaving. A member that may be such a client cannot move a rewound checkpoint forward until `consumer resume`,
or until it commits less than it did before on the same connection. kafka-clients, kafkajs and Sarama join only between two deliveries, and are exempt.

**Rejected, not built.** Fetches as evidence: librdkafka also fetches in the background, so it has read the rewound records before the old commit arrives.

**Failed attempt.** The first version dated the loss of an earlier coordinator's members at the next join, and so refused the first member under each coordinator.

**Cost.** A running member whose first commit after the rewind reaches its old offset, as an automatic commit of a short replay does, needs `consumer resume`. One query per lease.

**Test.** `RewoundMemberTest`.
