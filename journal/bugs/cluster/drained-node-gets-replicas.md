# A drained node got new replicas, and `node moves --wait` missed a hidden move

**Found by** an independent model-run test of the operator's tools. Release 0.3.0 has both bugs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `log move` and `log add-read-replica` put a replica on a drained node | `OperatorRequests.checkMove` refused only a node that is down or leaving | It refuses a drained one too | `MoveReportTest.refusesAMoveToADrainedNodeButKeepsItsReplicas` |
| For a user without a right on the log, `node moves --wait` succeeded during its move | The node removed the move from the list, and from the totals that the command reads | A hidden move counts as pending | `StaleRightsTest.listsOnlyMovesOfVisibleLogs` |

**Unchanged.** A new log still takes a drained node if it lacks others. Otherwise five nodes could create no log during a rolling restart. That is [an open bug](new-log-uses-drained-node.md).
