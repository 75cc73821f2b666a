# A repair erased neighboring entries without reporting them

**Found by** reading the [fix for appends](append-erases-unreadable-block.md), and reproduced on the simulated disk.

**Cause.** A repair rewrites whole blocks, and takes an unreadable first or last one as zeros. After a transient error that erased intact entries on that replica.
Checksums kept them from being served, but only a later read or scrub found them.

**Fix.** After such an error the store verifies the segment up to the entry that follows the repair, and reports the damage, which is repaired in turn.
Failing the repair instead was rejected: a block that stays unreadable could then never be replaced.

**Cost.** One more read of a segment after a read error during a repair.

**Test.** `StorageDamageTest.repairReportsTheNeighborThatItErases`.
