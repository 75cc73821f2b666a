# A repair never left a node that had no room for a snapshot

**Found by** an independent model-run test of the controller. After 175 s the move was neither finished nor cancelled, and nothing named the full disk.

**Cause.** A copy that failed for lack of space counted as a peer's failure, and a learner with every record counted as advancing.

**Fix.** The replica reports `failed` until the blob is stored or obsolete, and retries every 3 s. The controller also cancels a move whose learner keeps failing for
2 minutes, even if cuts let it advance in between; that case has no test.

**Unchanged.** A replica on a node over its capacity waits up to 10 s before it catches up, even if it has meanwhile become necessary for a majority.
Without the wait, returning nodes filled their disks.

**Test.** `RedundancyTest.repairOntoDiskWithoutRoomForASnapshotIsPlannedAgainElsewhere`.
