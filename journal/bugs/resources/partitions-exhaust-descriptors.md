# One creation above the limit of open files halted all nodes

Found by an independent model-run test of partitions. With `ulimit -n 1024`, 1,100 partitions halted every node, again after each restart.

**Cause.** The controller checked only disk space, and a failed `open` was fatal.

**Fix.** Nodes report how many replicas they may get: a quarter of their descriptors, and one per 96 KiB of heap. The controller refuses a
creation beyond that. A node that holds more, from an earlier release or from repairs, opens its oldest logs up to 5/8 of its descriptors,
takes those beyond the quarter from its clients' half, and reports the rest as `FAILED`. A failed `open` of a replica's file restarts
that replica.

**Cost.** Placement does not prefer nodes with a higher limit, so the lowest limit among the chosen nodes decides.

**Test.** `ReplicaLimitTest`.
