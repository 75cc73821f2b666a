# After 1,024 unregistrations, a stale checkpoint without a token was accepted

**Found by** a model that read the code; reproduced in a unit test.

**Cause.** A registration counts as a rewind only if the log remembers the name's unregistration, and it remembers 1,024.

**Fix.** In format 4, once that list has been full, a checkpoint without a token is refused after every registration, until the consumer reaches the end of that time.

**Cost.** On such a log, those checkpoints of a new consumer need a token or `--force`.

**Limit.** Kafka commits are exempt. They have no token, so every new group would wait for an operator.

**Test.** `PreconditionsTest.newRegistrationOfForgottenNameCountsAsRewindInFormat4`.
