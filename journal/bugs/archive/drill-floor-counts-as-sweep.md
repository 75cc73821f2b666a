# A drill's trim made a restored backup give up intact records

**Found by** an independent model-run test, on real processes.

**How it showed.** A backup of a retired instance recorded 392 of 450 records as deleted, although the archive had them all.

**Cause.** The fork took everything below the floor of any successor of the retired instance for deleted, because a sweep
might be running. Successors have since come to [announce their sweeps](backup-of-retired-instance.md), but that rule stayed.

**Fix.** The rule applies only to a successor whose manifest is of format 3. For the others, the fork reads the objects and
the announcements.

**Limit.** The floor of a drill of release 0.3.0 still counts, until that drill is retired.

**Test.** `ArchiveDrillTest.backupOfARetiredInstanceIgnoresTheFloorOfADrillThatDeletedNothing`.
