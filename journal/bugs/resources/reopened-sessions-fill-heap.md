# Reopening named sessions filled every node's heap

Found by an independent model-run test of partitions. 60 producers that reopened their names 68 times on 64 partitions made small nodes exit.

**Cause.** Each partition kept 4,096 replaced sessions, closed ones included. Every limit on the state was per log, and none per node.

**Fix.** From format 4, reopening a name removes its closed session. [Entry 255](../../decisions/255-state-budget.md) bounds the state of all
replicas of a node.

**Test.** `StateSizeTest`, `SessionTableTest.reopeningANameRemovesItsClosedSessionButKeepsARunningOneFenced`.
