# Declaring a snapshot kind cut another log

**Found by** an independent model-run test of the [room for a first snapshot](first-snapshot-has-no-room.md). A consumer registered with a kind on a log at 87% of
its `max-bytes`. A neighbor lost 989 of 2,000 records, and its consumer was evicted.

**Cause.** The log reported the room as pinned, also beyond its budget, and the controller took that excess from the neighbors.

**Fix.** The reported room ends at the budget. The log itself still refuses appends until its first snapshot, since each append would take room from it.

**Test.** `BudgetDivisionTest.roomForAFirstSnapshotTakesNoSpaceBeyondMaxBytes`.
