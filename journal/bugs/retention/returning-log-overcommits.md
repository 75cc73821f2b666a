# A log that returned with an unknown budget overcommitted its nodes

**Found by** reading the fix for logs without a majority, and reproduced in the simulator: 40 MiB of budgets on nodes of 32 MiB.

**Cause.** A new controller takes such a log's budget from replicas that may lag, and gives the rest away. On the log's return the
shared nodes counted as too small, and no budget shrank.

**Fix.** The excess over the estimate does not count against a node. The returning log releases it, down to 1.25 times its pinned bytes.

**Open.** If the log has filled the excess and its neighbor is fixed or full, nothing can be released. Preventing that needs a catalog record before
every growth, which every node would read and store; it was not tried.

**Test.** `BudgetDivisionTest.logThatReturnsWithALargerBudgetThanTheControllerKnewReleasesTheExcess`, and one that is expected to fail.
