# A rehearsal on a former host replaced its original

**Found by** an independent model-run test, on real processes.

**How it showed.** A follower had moved to a new host, and a backup was rehearsed with the former one. `cluster restore`
selected the rehearsal without asking.

**Cause.** A leader asked each voter for its host only once, and one common host counted as the same site.

**Fix.** The leader asks with every upload, and stores a manifest after a change. Hosts count as a manifest's only if more
of them agree than differ. `archive retire` refuses a site that has two histories of one log.

**Cost.** One request to each voter per upload. A log forks if at least half of its answering voters have moved between its
last manifest and a power loss.

**Test.** `ArchiveUploadTest.manifestNamesTheNewHostOfAFollower` and `copyOnOneHostOfItsOriginalDoesNotReplaceIt`.
