# Replacements of snapshots took a full log beyond its budget

**Found by** an independent model-run test of retention. Two kinds replaced 45 MiB each in a full log of 200 MiB, and another log failed on full disks.

**Cause.** A kind that holds the floor may always take the room for one upload. A replaced snapshot stays while its consumer is at its offset, so that room was
used, and was granted again to the next kind, or to two uploads that began at once.

**Fix.** Replaced snapshots are subtracted from that room, and a full log admits one upload at a time. The others get `OVERLOADED`, since a projection moves its
checkpoint a moment later. That checkpoint counts as freeing space.

**Open.** Commands that can free space have no bound. Any fixed one could be used up, and would then keep the holder from starting.

**Test.** `FullLogTest.replacementInAFullLogWaitsUntilThePreviousOneHasReleasedItsRoom`.
