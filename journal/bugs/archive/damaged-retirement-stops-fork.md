# A damaged `retired` object stopped the uploads of its instance's backup

**Found by** a model-run reading of the code, and reproduced in the simulator.

**Cause.** A fork of a retired instance reads that object to pin the instance's source again. It repeated the failed read
for ever. A successor's sweep read it too, and then never reached the deletion of its old manifests.

**Fix.** If the object is damaged, the fork takes the source from its own index: the latest other instance that stored an
inherited object. A sweep leaves the objects of such an instance alone.

**Cost.** The fork reads the inner nodes of the index. The retired instance's objects and the new pin stay.

**Test.** `ArchiveRecoveryTest.backupOfAnInstanceWithADamagedRetirementUploadsAndDeletes` and
`backupOfADrillWithADamagedRetirementPinsTheOriginalAgain`.
