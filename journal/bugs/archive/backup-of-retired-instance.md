# A backup of a retired instance referred to deleted objects

**Found by** the campaign of sites that share an archive. The missing pin was found by reading.

**Cause.** A successor deletes a retired instance's objects by its own indexes, so also above its floor, where a fork did
not look. A retirement also releases the instance's pin on its source, which a fork did not take again.

**Fix.** A fork of a retired instance checks all inherited objects, and pins the retired sources again.

The fork already pinned before its first read, but a sweep that had listed the pins earlier could still delete what the
fork then found intact. A successor now announces the index up to which it deletes, and lists the pins again
(`SweepMarks`). The fork takes the announced objects for deleted.

**Cost.** That fork reads the end of every inherited object. A sweep of a retired instance takes one write and five more
requests. A successor of release 0.3.0 announces nothing.

**Test.** `ArchiveHistoryTest.backupOfARetiredDrillPinsTheOriginalAgain`,
`ArchiveRestoreTest.backupOfRetiredInstanceRefersToNoDeletedObject`, and `ArchiveRunTest`.
