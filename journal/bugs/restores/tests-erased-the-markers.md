# The simulator's restores erased the markers

Found by [a model-run review](../../reviews/restore-detection-check.md). `restoreBackups` restored onto hosts without markers,
unlike the documented restore. With the markers kept, 24 cases failed. None was a loss, a wrong answer or a fault of the system.

| Cases | Cause | Change |
| --- | --- | --- |
| 15 of `DiscardedMembershipTest`, 1 of `IdentityTest` | A log had moved since the backup, so it [waited](moved-log-waits-after-restore.md) for `log trust-disks`. The tests left out that step of the guide | `restoreBackups` takes it, but only for a moved log whose status asks for it |
| 4 of `DiscardedBlobsTest` | The markers show the restore, so a snapshot and a trim above it need a position token | The test passes the token |
| 3 of `RestoreTest` expected a wait after a clock error | The markers give the later history the higher terms, so the log resumes by itself | With markers, every voter must serve the current records without an operator |
| 1 of `RestoreTest` needs three histories in one range of terms | The markers prevent that | It runs only without markers |

**Test.** The nine classes that call `restoreBackups` run twice: with the markers, and on new hosts, with their former assertions.
