# An unreadable block halted the node

Found by an independent model-run test with a preloaded library that fails reads of one block. The node halted after every start,
or repaired an intact segment without end if the block was in an index.

**Cause.** Recovery and repair treated a failed read as fatal, and the scan blamed the segment for its index.

**Fix.** All reads go through `FileHandle.readOrZeroFill`, which retries block by block and returns zeros for a block that fails
again. The existing handling of bad checksums does the rest. Repairs already wrote whole blocks; an index is now written to a new file.

**Tests.** `StorageDamageTest.repairsUnreadableBlock` and `cutsLastSegmentAtUnreadableBlock`.
