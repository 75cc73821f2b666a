# Unclosed anonymous sessions locked new sessions and consumers out

**Found by** an independent model-run test.

**How it showed.** After 1,930 producers on 32 partitions had exited without closing their sessions, a node with 128 MiB of heap refused every new session and consumer.

**Cause.** The [budget for state](../../decisions/255-state-budget.md) refused growth below the count at which sessions expire. Idle logs also never gave up what they could.

**Fix.** Near the refusal, leaders expire their least recently used anonymous sessions, an eighth at a time. The budget wakes idle leaders for that. A command that an expiry makes room for is retried instead of refused.
A session's id is unknown after its expiry, and an unknown id is refused, so no retry is stored twice. The first fix, the command `session expire`, is removed.

**Cost.** If running producers alone exceed the budget, those that have been silent for longest get `SESSION_EXPIRED`, as beyond 4,096 sessions. A leader acts only on its own node's total, so sessions in a log that another,
emptier node leads stay. They can hold this node's other logs to their equal shares (`FollowerSessionsTest`, expected to fail). A fix needs followers to report their totals to the leader.

**Test.** `StateSizeTest.expiresUnclosedSessionsBeyondTheBudgetAndRefusesTheirRetries` and `expiresTheSessionsOfIdleLogsForAnotherLog`.
