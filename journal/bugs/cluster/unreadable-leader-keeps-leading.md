# A new leader that could not read its entries kept leading

**Found by** campaign seed 872, one of 3,000. The first guess, that shared segments had lost the entries, was wrong: the node's reads hung.

**Cause.** A leader stays while every voter is flushing the next entry to commit, since any successor would wait for the same disks. `ProgressWatchdog`
took that entry to be the one after the commit point. After a power loss the new leader's commit point was 0, and every follower had entry 1. But an entry
of an earlier term commits only with the first one of the present term, which no follower could get without the leader's reads.

**Fix.** The next entry to commit is at least the term's first. The test for an entry in transit had the same fault.

**Test.** `SlowReadTest.replacesNewLeaderThatCannotReadTheEntriesThatEveryFollowerLacks`.
