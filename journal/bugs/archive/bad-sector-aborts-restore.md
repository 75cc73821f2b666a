# An unreadable sector in one object aborted a site's restore

**Found by** an independent model-run test, on real processes.

**Cause.** Every I/O error of a directory counted as an unavailable store.

**Fix.** A file that opens but fails six reads in 3.1 s, while the store's marker is readable between them, is damaged. The first
version read twice without a delay, so a brief error could make a restore omit a snapshot, as a model-run reading found.

Another independent test found the same on MinIO, which ends its response at a flipped bit. The rule now covers a response
that ends at the same position each time.

**Test.** `ObjectStoresTest.unreadableObjectIsDamagedOnlyIfTheMarkerIsReadable` and `objectThatIsUnreadableForAMomentIsNotDamaged`.
