# An unreadable block of zeros at the end of a log ended the node

**Found by** the simulator, with seed 71014649. It was not tried on real processes.

**Cause.** An unreadable block reads as zeros, and checksums then reject it. If the last entry had only zeros in its last block, it passed, and the block stayed
unreadable. The replay of the write-ahead log [refused to continue it](append-erases-unreadable-block.md), and any failure while a replica opened was fatal.

**Attempt.** Treating the failure like one of a running replica kept the node alive, and the seed passed. Its trace showed that the replica retried without end.

**Fix.** That change stays, for a block that fails between recovery and replay. Recovery also rewrites an unreadable block whose zeros the last entry's checksum has
confirmed. Cutting the entry was rejected, since it is intact.

**Test.** `StorageDamageTest.appendContinuesAfterEntryWhoseTrailingZerosAreUnreadable`.
