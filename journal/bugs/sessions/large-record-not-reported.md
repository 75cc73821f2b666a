# A sharing log did not grow for a large record

**Found by** reading the division of space, and reproduced in the simulator: the append timed out on empty disks. An independent
model-run test also saw it evict a consumer.

**Cause.** Reports counted only stored bytes, so the controller saw no need.

**Fix.** The leader adds a rejected append to its pinned bytes for 5 s.

**Test.** `BudgetDivisionTest.sharingLogGrowsForARecordThatExceedsItsBudget`.
