# A backup of a retired instance referred to deleted objects

**Found by** the campaign of sites that share an archive. The missing pin was found by reading.

**Cause.** A successor deletes a retired instance's objects by its own indexes, so also above its floor, where a fork did
not look. A retirement also releases the instance's pin on its source, which a fork did not take again.

**Fix.** A fork of a retired instance checks all inherited objects, and pins the retired sources again.

**Cost.** That fork reads the end of every inherited object. A successor's sweep that is running at that moment can still
delete records above its floor, which the retirement had given up.

**Test.** `ArchiveHistoryTest.backupOfARetiredDrillPinsTheOriginalAgain`, and `ArchiveRunTest`.
