# A leader whose store hung kept its leadership for minutes

**Found by** a model-run reading of the code, and reproduced in the simulator.

**Cause.** Only a failed call started a probe, a call fails after 90 s, and a handover needs two probes.

**Fix.** The leader also probes once its uploads have made no progress for 10 s.

**Cost.** While a slow store delays a commit that long, each voter writes one byte every 2 s.

**Test.** `ArchiveMountTest.leaderWhoseStoreHangsHandsOverBeforeItsFirstCallFails`.
