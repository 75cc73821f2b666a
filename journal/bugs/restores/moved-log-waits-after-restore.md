# After a restore of all nodes, a log that had moved waits for `log trust-disks`

**Open; no fix was built.** This is the cost of [an earlier fix](former-voters-after-metadata-restore.md), and limits the
promise that restoring all directories gives the cluster as of the copy. No record is lost.

**Cause.** A voter's witness shows that the log had left it. The former voters have the same disks and witnesses whether the
later voters were restored too, or are intact and cut off. In the second case an election loses records, so no rule among
the former voters alone is safe. That includes one that needs only a majority without a removal.

**What a fix needs.** The later voters' ids in the witness, and a request by which a node without a replica reports its witness.
If the log had moved on again, or to nodes that joined after the backup, the restored catalog may not be able to reach them.

On six processes, the command in `log status` resumed the log with the records of its copy.

**Test.** `RestoreTest.expectedToFailResumesMovedLogAfterRestoreOfAllNodes`.
