# One restored voter returned the records of a discarded history

Found by an independent model-run test of restores. All nodes were restored from an older backup, and later one node
from a newer one. It served the discarded records at acknowledged offsets, or halted on an invariant.

**Cause.** Terms and indexes repeat after a restore of all nodes, so the follower took its entries for the leader's.

**Fix.** Every voter gets a new activation in that restore, and the witness names it. A disk with another activation
is copied anew once a leader has committed without it, and stands for no election while an active majority exists.

Considered: a new range of terms after a restore of all nodes. It would cover read replicas too, but a restored cluster
would no longer have the terms of its copy.

**Open.** A read replica and a rebooted host have no witness, and so no evidence. Nor does an election by all voters
exclude such a disk.

**Cost.** A voter that is restored from before its last rejoin copies the whole log.

**Test.** `IdentityTest.servesNoRecordFromDiskOfDiscardedHistory`.
