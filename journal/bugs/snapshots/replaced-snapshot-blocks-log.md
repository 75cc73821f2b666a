# A stopped consumer at a replaced snapshot kept a log full

**Found by** an independent model-run test of recent fixes. The replacement of the snapshot that held the floor got `OVERLOADED` without end.

**Cause.** Another kind's replaced snapshot, kept for a stopped evictable consumer, had taken the room for one upload. Evicting that consumer would free no segment.

**Fix.** The upload requests [more space](snapshot-room-narrows-promises.md), so the consumer and its snapshot both stay.

**Open.** On disks without spare room an operator must evict the consumer, which the error now says. Doing so automatically would break the promise that only consumers below
the new floor are evicted, and removing the snapshot the promise that it stays.

**Tests.** `SnapshotSpaceTest.consumerAtAReplacedSnapshotDoesNotBlockTheSnapshotThatFreesTheLog` and `expectedToFailConsumerAtAReplacedSnapshotDoesNotBlockALogOnFullDisks`.
