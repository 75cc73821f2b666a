# kafkajs with both kinds of commit undid a rewind

**Found by** the author of [the refusal of its retries](kafkajs-retry-undoes-rewind.md), as its limit.

**How it showed.** kafkajs 2.2.4 with `autoCommit` repeated a failed `commitOffsets()` after a backoff of 20 s. The refusal of an automatic commit had meanwhile caused a join, so the old offset was accepted.

**Cause.** One refusal and one join ended the doubt.

**Fix.** After a failed commit or a new connection, they end it only once a minute has passed since the first join. That is kafkajs's default request timeout plus its longest default backoff.

**Cost.** If such a fault precedes a rewind by less than a minute, or after a restore, a kafkajs member repeats its first batch for that minute: 23 joins and 69 s in one run.

**Test.** `RewoundMemberTest.refusesKafkajsRetryThatArrivesAfterTheSecondJoin`, `CommitRetriesTest`.
