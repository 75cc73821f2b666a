# Decision archives of small logs were in no budget

**Found by** reading the fix for uncounted files. A log keeps at least 4 MiB of decisions, of which only 1/16 of its budget was counted.

**Fix.** Leaders report the rest, and the division subtracts it from each host's capacity.

**Open.** If logs with `max-bytes` fill a node, nothing can release that space (`ArchiveSpaceTest`). Reserving it ahead would more than halve the number of 1 MiB logs per disk,
and expiring sooner would delete decisions that are promised.

**Test.** `BudgetDivisionTest.sharingLogLeavesRoomForTheArchivesOfASmallLog`.
