# `log move` could report a running or completed move as cancelled

**Found by** reading the command. Both causes were reproduced in the simulator.

**Cause.** The command polls until its move is not listed, and then compares the log's replicas. A deposed controller listed moves without confirming its
catalog. And rebalancing could move a small log back between two polls.

**Fix.** The list of moves passes a read barrier. The end of an operator's move restarts `rebalance-delay`.

**Cost.** One round of heartbeats of the metadata log per list.

**Test.** `MoveReportTest`.
