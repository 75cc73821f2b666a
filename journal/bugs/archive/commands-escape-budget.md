# Commands escaped the budget while the store was unavailable

**Found by** a model-run reading of the code, and reproduced in the simulator.

**Cause.** A log's use was counted from the segment of its archived offset. Segments with only commands all start at that
offset, so only the last one counted, although the disks keep them until they are archived.

**Fix.** The count starts no later than the segment after the archived index.

**Test.** `ArchiveStoreFaultsTest.commandsCountTowardTheBudgetUntilTheyAreArchived`.
