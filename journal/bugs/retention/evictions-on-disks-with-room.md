# A sharing log could evict although its disks had room

**Found by** reading the division of space.

| Case | Cause | Fix |
| --- | --- | --- |
| The controller's larger budget is late | The log evicted 5 s after it had reached 90% | If the controller last reported room, the log evicts only when an append would exceed 95%. A budget of 100 GB thus outlasts an outage of 5 GB of appends |
| A neighbor's upload is abandoned | It kept its space for 30 s, and counted toward its log's peak for six hours | Logs report uploads that have been silent for 5 s. The controller aborts those beside a log that lacks space, and lets that log wait |

**Regression.** An independent model-run test showed that the first version let a log that stays full abort every slow upload of its neighbors, even within their `max-bytes`. Now the log must be growing toward
an eviction, and the upload must hold shared space of at least 5% of that log's budget (`SnapshotSpaceTest.fullLogAbortsNoPausedUploadOfItsNeighbor`). A client below 52 KB/s still counts as silent between its chunks.

**Open.** Two cases remain, since each fix would break a stronger promise.

- The controller is still absent at 95%. Appends must not depend on it, so the log evicts. It cannot take the space by itself: that belongs to its neighbors' budgets, and they could fill it during the same outage.
- A repair needs a full node. The logs there shrink to 1.25 times their pinned bytes, which evicts nobody. If they then grow by an eighth, they evict, since that disk has no room. The alternative is a log that stays without its lost copy.

**Cost.** After a late budget, an eviction can make an append wait for one commit.

**Test.** `LateBudgetTest.evictsNobodyForALateBudgetWhileAppendsFit` and `SnapshotSpaceTest.abandonedUploadEvictsNoConsumerOfAGrowingLog`. The open cases are expected failures of `LateBudgetTest` and `SpaceLimitsTest`.
