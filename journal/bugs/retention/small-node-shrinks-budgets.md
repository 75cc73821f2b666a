# Several logs shrank to fit a smaller node

**Found by** an independent model-run test of budgets. A spare of 72 MiB replaced a voter of 256 MiB. The repair deleted about
1,000 retained records, and a consumer was evicted from disks that were 88% free. Rebalancing did the same without a fault.

**Cause.** A node was compared with one log's present budget. With several logs each budget fitted, so the node limited them all.
A node that had failed as too small limited them again once some had left.

**Fix.** The catalog keeps each log's `ReferenceCapacity`: the largest capacity that all its voters have had, and at most what a
majority has now. A host that is over 1/16 below it does not limit the log, whatever the budgets are and whoever the controller is. It is the
last choice for a repair, and stays one after it has failed as too small. Rebalancing needs room for the whole budget.
Ignoring every smaller minority was rejected: in a cluster that was built from mixed disks, the small nodes would all fail.

The property found one more eviction. While a growth waited for a new controller's fencing, the log was told that it could not grow.

**Not fixable.** A repair onto a node of the same size that is fully divided must take space from its logs, or the log stays at four voters.
So must a log most of whose voters are smaller. A loss of up to 1/16 is followed, since equal disks differ.

One of 13 runs of the original script still counted 701 deleted records. Without any repair, the same load loses 410 to 651 records within 4 s of its last
append, because [the surplus followed the write rate](surplus-cuts-other-logs.md); the script probably took its baseline before that.

**Cost.** The small node's disk can fill. A spare may still be exceeded by 1/64, now only if no other node has room: a log at 95% cannot shrink.

**Test.** `BudgetDivisionTest.noRepairMoveJoinOrRestartShrinksABudgetOrCausesAnEviction`.
