# A budget did not grow for a snapshot, and grew in vain for an append

**Found by** an independent model-run test of retention, and by reading. Next to an idle log's unpinned records, a new log refused a snapshot of 4% of the disk
for good. An append that no budget could admit shrank the other logs.

**Cause.** The controller did not learn of a refused upload. A rejected append was reported as pinned bytes, which are granted in part and remembered as a peak.

**Fix.** The leader reports the lowest budget that admits either (`BudgetRequests`), and the division grants all of it or nothing.

**Cost.** In a log that may grow, a snapshot that no budget admits is refused after 3 s instead of at once.

**Tests.** `BudgetDivisionTest.sharingLogGrowsForASnapshotNextToUnpinnedRecords` and `appendOrSnapshotThatNoBudgetAdmitsShrinksNoLog`.
