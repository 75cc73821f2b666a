# One log's write rate cut other logs on mostly empty disks

**Found by** a run of the script for a [small spare](small-node-shrinks-budgets.md) without its fault. Four logs were written one after the other, and
the idle ones lost 410 to 651 of 6,000 records.

**Cause.** The division knew only the pinned bytes. It gave the surplus to the busy log by write rate, although that log was far from filling it, and the others
were cut to 60% of their smaller budgets.

**Fix.** A log first gets its share of the surplus up to 2.5 times its use. The rest lets the others keep the budgets that their records need, and only then
completes the shares. Never shrinking below that was rejected: a log that had once filled the disks would leave every later one an eighth of its share.

A burst was still cut before its budget grew, which [a later fix](cut-precedes-budget.md) ended.

**Cost.** Next to full logs, a new log starts smaller and grows in steps.

**Tests.** `BudgetDivisionTest.writeRateOfOneLogCutsNoOtherWhileTheDisksHaveRoom` and `SpaceDivisionTest.idleLogLosesRecordsOnlyOnceABusyLogFillsItsShare`.
