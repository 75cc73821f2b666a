# The full check left out faults that it had tests for

Found by a review of the tests' history.

**Cause.** `FullDiskIT`, `LargeDiskIT` and the power losses need loop devices, and `.ci/run` never enabled them. `ProcessFaultsIT` had
lost `KILL_LEADER`, `PARTITION_RACKS` and a third of its duration to save time. The simulator's campaigns failed no reads.

**Fix.** `.ci/run` enables the loop devices in a private mount namespace when it has root. `ProcessFaultsIT` has its two faults and
its duration back, and a run with power losses. The campaigns draw `READ_ERROR`, a block that fails up to six reads or all of them.
