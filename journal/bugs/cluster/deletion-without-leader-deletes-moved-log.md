# A deletion without a leader deleted a log that had moved

Found by reading the code, and reproduced in the simulator. A log moved, the disks of its former hosts were replaced, and
the metadata nodes were restored from before the move. `log delete` found only lost and empty replicas. When the real
voters returned, they deleted their records, without the check for registered consumers and without a decision record.

**Cause.** That deletion wrote the record which every node takes as proof, on the word of a catalog that may be outdated.

**Fix.** It writes `LogUnlisted`, which proves nothing. A node removes a replica of an unlisted log only if it is lost
and empty, and the leader of an intact log has it listed again.

**Cost.** A deletion without a leader needs format 2.

**Test.** `RestoreTest.keepsMovedLogWhenItsEmptyFormerReplicasAreDeleted`.
