# A late founder of a restored log waited for a store that was gone

**Found by** an independent model-run test, on real processes.

**Cause.** Every founder read the restore point, however long the log had run without it.

**Fix.** If that fails and the log answers a query, the founder starts empty and copies from its leader. The status of an
empty replica of a restored log no longer suggests `log trust-disks`, which cannot start it.

**Test.** `ArchiveRestoreTest.lateFounderCopiesFromItsPeersIfTheRestorePointIsGone` and
`trustedEmptyDisksElectNoLeaderOfARestoredLog`.
