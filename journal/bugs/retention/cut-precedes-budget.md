# A sharing log was cut before its budget could grow

**Found by** the runs for [an earlier fix](surplus-cuts-other-logs.md). Four logs on disks of 256 MiB took 15 MB each, one after the other. Five of five runs lost 1,170 to 1,524 of 6,000 records.

**Cause.** The leader cut at 60% at once, but reports its use only every 250 ms. And the surplus went to a faster log even if that left it empty.

**Fix.** A log that may grow delays a cut by 1 s (`CutDelay`), unless it is cut regularly or exceeds its budget. With that, none of five runs lost a record. The division also raises each log to
2.5 times its use before it completes the shares.

**Cost.** A burst that reaches 95% waits for up to 1 s. A controller that takes longer still comes too late, since appends must not depend on it. Full logs take the space that was kept free for creations.

**Tests.** `BudgetDivisionTest.burstIntoAnIdleLogIsNotCutWhileTheDisksHaveRoom`, `logIsNotCutWhileAFasterOneLeavesItsShareEmpty` and `logWhoseReportsAreLostIsStillCut`.
