# A flush stall exhausted a follower's heap

Found by an independent model-run test of disk stalls, with 10,000 sessions and segments of 1 MiB.

**Cause.** Each segment's start captured a copy of the state, which stayed in memory until it was written.

**Fix.** The copies of all replicas count toward 1/12 of the node's heap. Above that, a replica with two or more unwritten copies applies no
entry until one is written. Copies that a full disk has postponed do not count, because only a later entry can move the floor.

**Cost.** Such a replica stops serving reads earlier in a stall than `max-unflushed-bytes` would make it.

**Test.** `StateSizeTest.stopsApplyingWhileAStalledDiskHoldsTooManyCopiesOfTheState`.
