# An evictable consumer caused `DISK_FULL`

**Found by** an independent model-run test of retention.

**How it showed.** Its checkpoint was ahead of its newest snapshot, and it had stopped.

**Cause.** Eviction looked only at checkpoints, but the consumer's kind held the floor.

**Fix.** A consumer is below a cut if its checkpoint or its snapshot is. The invariant `EvictionsAreJustified` uses the same definition.

**Test.** `FullLogTest.evictsAConsumerWhoseSnapshotHoldsTheFloor`.
