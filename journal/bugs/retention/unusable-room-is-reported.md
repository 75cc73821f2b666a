# Room that no upload could take cut other logs and blocked repairs

**Found by** an independent model-run test of retention. After one large snapshot, a log with a lagging consumer reported 111% to 122% of its budget. A neighbor's
consumer was evicted, and no spare of the same size had room for a repair.

**Cause.** The report included room for the next upload beyond the budget, which admission grants only to a snapshot that holds the floor.

**Fix.** Only that part is reported beyond the budget. Refusing the snapshot was rejected: it fits, and 0.1.0 accepts it.

**Test.** `FullLogTest.roomThatNoUploadMayTakeIsNotReportedBeyondTheBudget`.
