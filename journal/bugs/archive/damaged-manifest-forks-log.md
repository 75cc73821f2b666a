# A damaged manifest and a change of leader forked a healthy log

**Found by** an independent model-run test, on real processes.

**Cause.** A new leader could not read who had written the newest manifest, and took it for another history's.

**Fix.** The manifest's name holds the term that wrote it. If that is an earlier term of the present history, the leader
continues the instance, and its first upload replaces the manifest.

**Cost.** After a power loss of most voters, or a restart of an only voter, the term proves nothing, and the log still forks.

**Test.** `ArchiveStoreFaultsTest.damagedNewestManifestAndAChangeOfLeaderKeepTheInstance`.
