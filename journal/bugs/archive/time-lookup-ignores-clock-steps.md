# A lookup by time in the archive ignored steps of the clocks

**Found by** a model-run review. The test of the fix found the second effect.

**How it showed.** After a clock was ahead, a read from a time started too early. While the clocks were behind, it omitted
archived records.

**Cause.** The archive was searched first, by the entries' times alone.

**Fix.** `AppendTimeLookup` first finds the last correction, with evidence from the archive too, and then searches the
archive and the disks from there.

**Cost.** Up to two archived blocks are read per step that is later than the requested time.

**Test.** `ClockStepTest.archiveGivesTheAnswersOfTheDisks`.
