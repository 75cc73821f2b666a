# An interrupted change of all partitions could not be completed

**Found by** an independent model-run test of shards, partitions and filters. A repetition with the same position token failed for good. A removal of
`archive-uri` blocked the trims of a partition, or released only partition 0 of a deleted log.

**Cause.** The first attempt outdated its own token. A partition inherited a change of the archive that needs a cut, before each cut. A deleted log
refused the copy of all settings.

**Fix.** A removal checks its token first and changes partition 0 last. Settings that partition 0 already has are copied despite an outdated token.
The client checks every local floor before it changes the archive, and from format 4 on a partition inherits `archive-uri` only once it can. The
removal of the archive is sent as it is. Letting the servers finish each change was not built: it needs a new entry, and polling by every partition.

**Test.** `PartitionedClientTest.completesAnInterruptedChangeOfSettingsWithItsPositionToken`, `UnavailablePartitionIT`, `PartitionedCommandsIT`.
