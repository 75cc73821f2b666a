# Nodes that started on full disks kept refusing appends

**Found by** an independent model-run test of full disks.

**How it showed.** With `disk-capacity=0`, appends failed with `DISK_FULL` while 243 of 256 MiB were free, until a restart.

**Cause.** The capacity was measured only at start-up.

**Fix.** `CapacityMonitor` checks the free space every 2 s, and raises the capacity once it has grown by 1/32. The node
then registers again, and the controller divides the new space. It never lowers the capacity, because another program's
temporary files would then evict consumers.

**Cost.** One `statvfs` every 2 s. On a shared disk, the capacity follows the moment of the most free space.

**Test.** `NodeFileRetryTest.budgetGrowsOnceOtherFilesHaveLeftTheDisks`.
