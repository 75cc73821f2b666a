# A restore selected the empty fork of a log that had lost its disks

**Found by** an independent model-run test, once, and reproduced in the simulator.

**How it showed.** After `log trust-disks` on empty disks, `log delete` and `log restore` gave an empty log, with status 0.

**Cause.** The empty log forked on the same hosts, so its manifest named the instance with the records as replaced, as
after a disk restore.

**Fix.** If a fork that inherits nothing has replaced an instance with records, the selection asks for `--instance`, until
that instance is restored or retired. `cluster restore` still skips the log if the fork is deleted.

**Failed attempt.** Asking whenever the replacing instance is deleted also refused the ordinary restore of a log that had
once been restored from a disk backup.

**Cost.** The same question follows the restore of a disk backup from before the log's first upload.

**Test.** `LostDisksArchiveTest`.
