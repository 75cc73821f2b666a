# One restored voter returned the records of a discarded history

Found by an independent model-run test of restores. All nodes were restored from an older backup, and later one node
from a newer one. It served the discarded records at acknowledged offsets, or halted on an invariant.

**Cause.** Terms and indexes repeat after a restore of all nodes, so the follower took its entries for the leader's.

**Fix.** Every voter gets a new activation in that restore, and the witness names it. A disk with another activation
is copied anew once a leader has committed without it, and stands for no election while an active majority exists.
A read replica has no activation, so its witness holds a hash of the voters' activations.

Considered: a new range of terms after a restore of all nodes. It needs the witnesses too, and a restored cluster
would no longer have the terms of its copy.

Failed attempt: waiting with the copy until the leader commits beyond the witness. In a test, that copy never began.
Campaign seed 263 then showed an intact read replica that was discarded, because it was killed between its hard state
and its witness. The hash is now cleared before the table changes.

A rebooted host has no witness; [terms that do not repeat](terms-repeat-after-restore.md) cover that.

**Cost.** A voter that is restored from before its last rejoin copies the whole log, and three of them
can need `log trust-disks`. So does a read replica that is
restored from before any voter's rejoin.

**Test.** `RestoreTest.servesNoRecordFromDiskOfDiscardedHistory`.
