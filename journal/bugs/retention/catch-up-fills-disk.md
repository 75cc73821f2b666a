# A returning node filled its own disk

Found by an independent model-run test of retention. While a node was away one log was cut and others grew into the space. The node
copied all logs at once, its disk was full before it received the cut, and six replicas stayed failed.

**Cause.** The controller orders growth after cuts on the current replicas only.

**Fix.** `NodeSpace` sums the use of a node's replicas. Catch-up and blob fetches that would exceed the capacity wait, while each
replica that is behind asks its leader for the floor and the retained snapshots and deletes the rest. That needs no new message and no
free space. The files that an installed checkpoint replaces count until they are deleted.

**Cost.** Such a replica serves no `local` reads until it reaches the floor's entry. On a node that stays over its capacity, catch-up
starts 10 s late; waiting longer would cost redundancy after `disk-capacity` is lowered.

**Tests.** `DiskCapacityTest.returningNode*`, `FullStorageTest.countsReplacedGenerationUntilItsFilesAreDeleted`.
