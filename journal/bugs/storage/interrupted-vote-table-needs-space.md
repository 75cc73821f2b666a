# A node that was killed while it created `wal/votes` could not start on a full disk

**Found by** a [model-run review](../../reviews/151-leadership-and-shared-votes.md).

**Cause.** Recovery completed the second copy, which needs 32 KiB.

**Fix.** If that fails and the first copy has no rows, the file is deleted, and the replicas' own files take the votes. A
copy with rows is never dropped.

**Test.** `VoteRecoveryTest.opensOnAFullDiskAfterAnInterruptedCreation`.
