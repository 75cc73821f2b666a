# A user without a grant could block a Kafka group

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A member whose pattern matched no visible log joined the group of another team, which could then neither join nor
commit.

**Cause.** Rights were checked for each log that the group reads, and it read none.

**Fix.** A member needs `checkpoint` for the group's name on some log. Members that read no log keep out neither a join nor a
commit, and are removed if they lack the rights for the logs that a newcomer brings.

**Cost.** Groups that read no log, such as those of Kafka Connect workers, now need a grant.

**Test.** `SecurityTest.keepsAUserWithoutTheRightOutOfAGroupThatReadsNoLogYet`.
