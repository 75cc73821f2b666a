# A follower with a smaller heap could run out of memory

**Found by** reading.

**Cause.** Only leaders enforce the [budget for state](../../decisions/255-state-budget.md), each by its own heap.

**Fix.** A follower stops its replica if that takes twice its node's budget, or exceeds its share while all take 3.5 times the budget. It opens again when the node has room, the smallest first.
Letting the follower restrict its leader was rejected, since one small read replica would then expire the sessions of a healthy log.

**Regression.** An independent model-run test showed that the first version also stopped followers with the leader's heap, and so took the majority of partitions. Named sessions had grown to 2.8 times
their admitted size, by their runs of numbers. A follower now stops only if its leader reports a budget over 1.5 times its own. A name counts 1,200 bytes from the start, so it grows by at most 1.65 times.

**Cost.** A node admits 42% fewer unused names. The log lacks that replica until the node gets a larger heap or the log is moved. The metadata log, logs below format 4 and replicas without a leader are not stopped.

**Test.** `StateSizeTest.stopsOnlyTheReplicaOfAFollowerWithASmallerHeap` and `stopsNoFollowerThatHasTheHeapOfItsLeader`.
