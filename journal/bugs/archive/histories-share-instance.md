# Two histories wrote to one instance

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** A rehearsed disk backup hid its original's later uploads, and its trim deleted the original's
records. A restored only voter hid its own uploads.

**Cause.** A copy has the name of its original's instance, and readers take the manifest of the highest term.

**Fix.** Each leader checks the newest manifest, and forks unless it is of the same history or the same hosts; see [the
decision](../../decisions/250-archive-instances.md). A commit requires that its manifest is the newest. The first
version took every host with a marker of format 3 for an original, including standing rehearsal hosts; a node that
starts under other addresses now gets a new id.

**Cost.** One listing per commit, and a listing, a read and a request to each voter per leadership. A fork uploads the
snapshots and decision pages again, and its source's objects stay until it is retired. Before format 4, a log that must
fork waits for the upgrade.

**Test.** `ArchiveHistoryTest`.
