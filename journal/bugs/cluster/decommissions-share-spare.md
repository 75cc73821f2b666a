# Two decommissionings counted on one spare node

Found by an independent model-run test of the operator's tools. Both were accepted, one never ended, and a log that was
created meanwhile got four voters. The simulator had met that state, and its fault generator had been narrowed.

**Cause.** The check looked only at the logs of the one node, and ignored the other nodes that were leaving.

**Fix.** The check plans the moves off all leaving nodes, and keeps as many members as the metadata log has voters. The
fault generator damages two disks again.

**Test.** `RedundancyTest.refusesSecondDecommissioningThatNeedsTheSameSpare`.
