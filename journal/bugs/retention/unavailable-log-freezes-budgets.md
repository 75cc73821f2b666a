# A log without a majority kept its neighbors from growing

Found by an independent model-run test of the controller. After the controller changed, a log refused appends at 4 MiB on
empty disks, although its `max-bytes` had been raised to 64 MiB.

**Cause.** A budget grew only after every log on its nodes had committed a command of the new controller.

**Fix.** A log that does not answer counts with the largest budget that its replicas report, capped by the free space so
that an outdated replica shrinks no other log. Its neighbors grow by need only.

**Cost.** If only the absent replicas knew of a larger budget, the shared nodes are overcommitted when the log returns.

**Test.** `BudgetDivisionTest.logWithoutMajorityBlocksNoOtherBudgetAfterControllerChange`.
