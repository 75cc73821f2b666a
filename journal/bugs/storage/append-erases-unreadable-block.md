# An append erased acknowledged entries after two failed reads

**Found by** reading the fix for unreadable blocks, and reproduced on the simulated disk: one replica lost its last acknowledged entry.

**Cause.** The first append after opening a segment rewrites its last block. A block that failed twice was taken as zeros, so a passing
error became damage that nothing reported.

**Fix.** The append fails and the replica reopens. Recovery then finds the block intact, or cuts there and catches up. Only a repair still replaces an
unreadable block, which it must; checksums then reject the other frames in it.

**Test.** `StorageDamageTest.appendDoesNotOverwriteEntriesInABlockThatIsBrieflyUnreadable`.
