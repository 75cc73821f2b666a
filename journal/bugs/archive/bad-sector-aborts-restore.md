# An unreadable sector in one object aborted a site's restore

**Found by** an independent model-run test, on real processes.

**Cause.** Every I/O error of a directory counted as an unavailable store.

**Fix.** An open file that fails two reads, while the store's marker is readable between them, is damaged.

**Test.** `ObjectStoresTest.unreadableObjectIsDamagedOnlyIfTheMarkerIsReadable`.
