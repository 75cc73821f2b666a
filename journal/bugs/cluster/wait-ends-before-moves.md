# `node moves --wait` ended before rebalancing had

**Found by** a CI run: `ClusterOperationsIT` saw a new node with six replicas, and two moves that had only just begun. The code is that of 0.3.0.

**Cause.** The controller lists a move once its record is in the catalog. After it had planned as many moves as a node may receive, it reported
neither those nor further work until the records were committed.

**Fix.** A log whose move is being recorded counts as pending.

**Cost.** None.

**Test.** `MoveReportTest.listsWorkUntilRebalancingHasEnded`, which failed before.
