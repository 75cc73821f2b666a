# A missing manifest hid its instance

**Found by** an independent model-run test, on real processes.

**How it showed.** `archive verify` passed. `cluster restore` omitted the log, or restored a discarded history, with status 0.
A copy of a running archive could lack the manifest that a sweep had just replaced. A missing first partition aborted the
restore of all other logs.

**Cause.** An instance without a manifest counted as retired, or as not started.

**Fix.** A leader stores the object `started` after its first manifest and before the commit. An instance with that object,
no manifest and no retirement is damaged. For release 0.3.0, its entries are the evidence. A missing first partition is
damage of its log alone.

**Cost.** One write per leadership. An instance of 0.3.0 that ended between its first upload and its first manifest is
reported as damaged until it is retired.

**Test.** `ArchiveStoreFaultsTest.instanceWithoutItsManifestIsDamagedUntilItIsRetired` and
`firstPartitionWithoutAnUploadFailsOnlyItsLog`.
