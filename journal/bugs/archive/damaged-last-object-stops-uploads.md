# A damaged last object stopped all uploads

**Found by** an independent model-run test, on real processes.

**Cause.** Each upload reads the last root to notice an older copy of the store, and took damage for that.

**Fix.** A root with a wrong checksum shows the right store. So does a missing one that the newest manifest covers.

**Cost.** The object is not uploaded again, so a restore to the end fails until the next segment has begun.

**Test.** `ArchiveHistoryTest.damagedOrMissingLastObjectStopsNoUpload`.
