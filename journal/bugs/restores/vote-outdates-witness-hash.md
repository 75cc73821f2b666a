# A vote outdated the witness of a former read replica

Found by a model's reading of the code, and shown only in the simulator. A read replica was promoted, and all hosts rebooted before its next
state checkpoint. It was killed while it stored its vote, and the next run took the intact disk for one of a discarded history.

**Cause.** Until it applies the promotion again, its witness holds a hash of the activations. The vote changed them without clearing that hash.

**Fix.** `RestartGuard.clearWitnessHash` precedes the change. It keeps a voter's nonce, which is evidence of a later restore.

**Cost.** One read of the witness per vote.

**Test.** `ReadReplicaTest.acceptsOwnDiskWhenKilledDuringVoteAfterPromotion`.
