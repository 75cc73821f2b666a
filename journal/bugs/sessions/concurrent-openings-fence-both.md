# Two concurrent openings of a named partitioned session fenced both

**Found by** an independent model-run test, by reading; a test of two clients then showed it. Each producer held some partitions, and failed at its first record for another.

**Cause.** Both opened all partitions at once, and each partition kept the later opening.

**Fix.** Partition 0 is opened first, and decides. A producer then reads the name's session id in each other partition, checks that it still holds partition 0, and opens the others unless the name was opened since. After a refusal it
repeats these steps. The leader checks the index against its uncommitted sessions too, so the rule needs no new format; a leader of 0.3.0 ignores it.

**Failed attempt.** Asking each leader for its next index. An independent test showed that a producer which reached only a partition's followers could then not open.

**Cost.** Three more round trips per opening. The replaced producer can now get `SESSION_FENCED` from the opening itself.

**Test.** `PartitionedClientTest.exactlyOneOfTwoConcurrentOpeningsHoldsANamedSession`, `DeduplicationTest.delayedOpeningSparesASessionThatWasOpenedAfterItsIndex`.
