# A log that was cut before it got its archive was restored without a snapshot

**Found by** a model-run reading of the code, and reproduced in the simulator.

**How it showed.** The restored log had a floor above its first offset, and no snapshot. The command named the lost one.
By reading, a new projection then gets `BELOW_FLOOR`, and has nothing to start from.

**Cause.** A snapshot was uploaded only once the uploads of the entries had reached it. An archive that lagged by more than a
snapshot's lifetime therefore never got one. A commit also went ahead if the snapshot was replaced during its upload. An
archive that the log has had from its start returns to an earlier floor, but this one has none.

**Fix.** From format 4, while no archived snapshot covers the archive's floor, a commit waits for the retained snapshots,
whatever their position (`FloorSnapshots`). It includes the entries that published them if those are within the 16 segments
that are uploaded at once. Later restores return to these snapshots.

**Rejected.** Holding the first commit for a backlog of any length. The disks free space only after a commit, so a busy
log would fill, each new leader would start again, and a lost site would leave no records instead of some.

**Cost.** The first commit waits for the snapshots, and for up to 16 segments.

**Limit.** A restore that ends before the publication of the first uploaded snapshot has none. The records also stop
waiting after three snapshots of one leadership were replaced during their upload, since the log would otherwise fill.

**Test.** `LateArchiveTest`.
