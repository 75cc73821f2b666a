# A restored log started empty

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** After a power loss, a reboot or a full disk during a restore, the log served no records and
acknowledged offset 0 again. `archive retire` then gave up the only copy.

**Cause.** Only a founder with a proof read its restore point. The check for a complete successor looked at that point,
not at the successor's entries.

**Fix.** Every founder creates its replica from the point. An empty replica of a restored log never campaigns. A
successor counts only if it refers to the source's objects.

**Cost.** If all disks of a restored log are emptied, `trust-disks` cannot start it. Delete it, and restore it again.

**Test.** `ArchiveRestoreTest.foundersStartFromTheRestorePointAfterAPowerLoss` and
`trustedEmptyDisksElectNoLeaderOfARestoredLog`.
