# A log that was restored to its archive's floor never uploaded

**Found by** the campaign of sites that share an archive, in 20 of its first 700 seeds.

**How it showed.** After `--to` with the floor's offset, uploads failed with a missing object. With three voters, they passed
the leadership around without end, and reported no problem.

**Cause.** The restored entries ended with the segment before the floor, which was deleted, and each upload checks the last
object. Only the leader makes that check, so its followers seemed to have a better store.

**Fix.** Such a log inherits no object. A leader that reads the same marker as its followers does not hand over.

**Test.** `ArchiveRestoreTest.restoreToTheFloorAtTheStartOfASegmentUploads` and
`restoredLogThatLacksItsLastInheritedObjectKeepsItsLeader`.
