# A paused sharded projection fenced the holder, and moved its checkpoint back

**Found by** an independent model-run test of recorded histories. An instance was paused for over 6 s while it opened a shard. When it continued, the next holder's checkpoint went from 10 to 0.

**Cause.** The lease was checked only before the five round trips of an opening, whose command lowers the checkpoint to the snapshot that it had listed.

**Fix.** The opening has the [condition](replaced-instance-fences-successor.md) of an epoch that was read within the lease. The lease is checked again before a downloaded snapshot is restored.

**Cost.** One more query per opened shard.

**Test.** `fault-tests/regressions/paused-projection-fences-holder.py`.
