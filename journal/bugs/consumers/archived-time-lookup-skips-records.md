# Lookups by time skipped archived records

**Found by** independent model-run tests of the archive and of Kafka clients.

**How it showed.** After `log restore --to`, `read --from-time` with a time in the discarded range skipped 7,000 records. After an archive was added to a log that
had been cut, a lookup by timestamp returned a later record although the first match was cut.

**Cause.** A block that a restore has shortened keeps its discarded highest time. The lookup read that one block, found nothing, and went on to the disks.
The second lookup knew nothing about the timestamps of records before the archive's first one.

**Fix.** `ArchiveTree.searchBlocks` continues with the next block. In a log whose archive began after a cut, a lookup by timestamp also reads the running
maximum from the archived checkpoint before its match. That also ends a false `BELOW_FLOOR` when the archive's first record was the match.

**Cost.** One checkpoint is read per such lookup.

**Tests.** `ArchiveSearchTest` and `TimestampLookupTest.archiveThatBeginsAfterACutChangesNoAnswer`, each with a mutant.
