# A restore to the end had a floor without a snapshot

**Found by** a model-run reading of the code, and reproduced in the simulator.

**Cause.** A backlog is committed in steps. A step could end after a snapshot that was replaced before its upload, and
before its successor. The archive then deleted the records below the cut, and the restored log had nothing to start from.

**Fix.** From format 4, the state keeps the newest archived snapshot of each kind, and the archive deletes only the records
that those cover (`ArchivedSnapshots`). A restore that lacks a snapshot takes those instead, and lowers the floor to them
with a decision. That is the state of a site that was lost before it archived the cut.

**Rejected.** A cut that waits for the upload of its snapshot. A trim directly after a publication would then be limited, and
a full log could not leave a store that is gone, since that takes a trim. It is also not enough: the uploaded snapshot can
be replaced by one that is never uploaded.

**Cost.** The archive keeps cut records until a covering snapshot is uploaded. The state holds up to one more manifest per
kind. A log that was cut before it got its archive has [no earlier floor](late-archive-lacks-floor-snapshot.md).

**Test.** `RestoredFloorTest`.
