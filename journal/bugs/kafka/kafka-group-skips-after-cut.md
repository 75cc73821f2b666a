# A new Kafka group skipped cut records

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A group joined, a cut passed its position, and it continued at the floor and committed without an error.

**Cause.** The first commit registered the consumer at whatever offset it named.

**Fix.** Members start at offset 0, so their first commit registers at 0 and then moves the checkpoint. After a cut that fails,
and the members must join again, which clients report. Registering at the join was rejected: every console consumer, and every
group that never commits, would hold the floor until the log is full.

**Cost.** A group that had read everything is refused too, if the first cut of the log precedes its first commit.

**Test.** `GroupTest.refusesAMembersFirstCommitIfACutFollowedItsJoin`.
