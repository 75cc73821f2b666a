# Checkpoints that a full disk had removed stopped the uploads

**Found by** an independent model-run test, on real processes.

**How it showed.** After restarts on full disks, no follower could upload a segment, or `archive verify` ended with an
internal error.

**Cause.** The replicas' segments then differ, and the archive assumed a checkpoint at the start of each.

**Fix.** From format 4 a follower uploads such a segment without one. Restores, `verify` and sweeps go back to the last
segment that has one, also in archives of 0.3.0.

**Cost.** The first segment of an archive still needs its checkpoint on some follower.

**Test.** `ArchiveUploadTest.segmentsWithoutACheckpointAreUploadedRestoredAndCut`.
