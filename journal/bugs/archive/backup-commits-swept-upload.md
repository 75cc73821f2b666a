# A restored backup committed an upload whose objects were swept

**Found by** the campaign of sites that share an archive, in one of 1,000 seeds.

**How it showed.** After a disk restore, the log never uploaded again: its last object was missing.

**Cause.** Going by the trace, the backup held an uncommitted `CommitArchive`. The original's next leader dropped it and
swept its objects as unreachable, and the restored cluster committed it.

**Fix.** A leader keeps the unreachable objects up to the end of the newest manifest that it found.

**Cost.** A change of leader between a manifest and its commit leaves that upload's objects until the floor passes them.

**Test.** `ArchiveUploadTest.objectsOfAnUncommittedManifestOutlastTheNextLeadersSweeps`.
