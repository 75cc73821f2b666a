# A join let a new Kafka group overwrite an operator's registration

**Found by** a model reading the code.

**How it showed.** In a test: a group started at offset 0, an operator registered it at 8, and a member joined before the next heartbeat. The
join succeeded, so members that keep their positions could move the checkpoint back.

**Cause.** The join opened the consumer that it found, and the lease forgot that the members had started without one.

**Fix.** Such a join removes the members and is repeated, as a heartbeat would have caused.

**Test.** `GroupTest.removesMembersThatStartedAtZeroIfAJoinFindsARegistration`.
