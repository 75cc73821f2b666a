# `--confirm-rights` granted a revoked right again

**Found by** an independent model-run test of that option, with an archive of 0.3.0.

**How it showed.** A confirmation gave back a right that had been granted and revoked since the restore, by hand or as a prefix.
It also gave the archived rights on a log that had taken the name of the restored one.

**Cause.** The command knew only what restores had granted, compared grants for equality, and matched logs by name.

**Fix.** The rights keep their last 1,024 revocations, and `AccessList` returns them. A right that a restore has omitted stays omitted if one of them
overlaps it, or if the history no longer reaches back to that restore. The archive records the omitted grants by the id of the restored log.
A prefix that `cluster restore` confirms matches later logs too, as every prefix does.

Rights that no restore had omitted were not compared until [a later fix](cluster-restore-undoes-limited-revocation.md).

**Cost.** Up to 1,024 entries in the rights and in each `AccessList`. One object per restored log with omitted grants. If the command is killed
just after it has created a log, the grants that name that log must be given by hand.

**Tests.** `RestoredAccessIT.confirmationUndoesNoRevocationOrDeletionSinceTheRestore`, `AccessPolicyTest`,
`StaleRightsTest.listsOnlyRevocationsOnManagedLogs`.
