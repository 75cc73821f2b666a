# `archive verify` skipped replaced snapshots

**Found by** an independent model-run test, on real processes.

**Cause.** It read only the snapshots of the last state, although a restore to an offset needs earlier ones.

**Fix.** It lists the snapshots from the floor on, and checks each against the hash in its name. A replaced snapshot that
lacks parts is not reported, since its upload may have been abandoned.

**Test.** `ArchiveStoreFaultsTest.verificationReadsAReplacedSnapshot`.
