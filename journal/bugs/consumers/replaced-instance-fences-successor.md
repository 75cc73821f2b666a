# A replaced instance fenced its successor in a later partition

**Found by** an independent model-run test of recorded histories. Two instances started while partition 1 had no majority. When it returned, the opening of the
replaced one arrived last. The successor ended with `CONSUMER_FENCED`, and the replaced instance moved the checkpoint.

**Cause.** Partition 0 orders the instances, but an opening elsewhere was retried through the outage, long after any check of that order. The [earlier fix](one-partition-stops-all.md)
checked only before a deferred opening.

**Fix.** An instance reads the partition's epoch, checks that it still holds partition 0, and opens on the condition of that epoch. Format 4 enforces the condition.

**Cost.** Two more queries per partition when a consumer opens.

**Test.** `PreconditionsTest.delayedOpeningSparesTheSuccessorInFormat4`. The order of the client's three steps has no test in the repository; the finder's script shows it on real nodes.
