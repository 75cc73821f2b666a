# After 1,024 unregistrations, a stale checkpoint without a token was accepted

**Found by** a model that read the code; reproduced in a unit test.

**Cause.** A registration counts as a rewind only if the log remembers the name's unregistration, and it remembers 1,024.

**Fix.** In format 4, a name that leaves that list enters a Bloom filter (`ForgottenNames`), and a registration that it matches counts as a rewind: for checkpoints without a token, and for Kafka's
commits without a generation. A log whose list is full at the upgrade [takes the earlier names from its decision records](../kafka/upgrade-suspends-every-new-consumer.md).

**Failed attempt.** Counting every registration as a rewind once the list had been full. Kafka's commits had to be exempt, since every new group would have waited for an operator.

**Cost.** Up to 16 KiB of state on such a log. A false match makes a new consumer need a token, or `consumer resume`.

**Test.** `PreconditionsTest.newRegistrationOfForgottenNameCountsAsRewindInFormat4`, `registrationOfForgottenNameSuspendsKafkaCommits`.
