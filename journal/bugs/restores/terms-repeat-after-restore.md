# A rebooted host served the records of a discarded history

Found by an independent model-run test of restores. All nodes were restored, and later one node from a backup of the
discarded history. If its host rebooted, or all voters had to elect, it returned discarded records or became leader.

**Cause.** Terms repeated after the restore, so an index and a term named two entries. Only a witness told them apart.

**Fix.** Every election without an active majority starts a new range of terms, since rebooted hosts cannot tell a
restore from a power loss. No state survives that restore, so the range comes from the wall clock. Ordinary log
matching and voting then exclude the discarded disk, and a conflict with its committed entries makes it copy the log.

An only voter is exempt: restored from before the log grew, it must not supersede the real voters.

**Limits.** If the candidate's clock is behind the discarded history and no witness is left, the terms still differ by a
random part, but their order is wrong, which [other rules cover](clock-error-orders-histories.md). A read replica that reaches nobody cannot learn of the
restore, and answers `local` reads from its disk.

**Cost.** Terms have 16 digits after such an election.

**Test.** `RestoreTest.servesNoRecordOfDiscardedHistoryAfterReboot`, `BallotTest`; the model cases `restore-*`.
