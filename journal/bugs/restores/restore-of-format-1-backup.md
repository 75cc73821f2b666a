# Readers skipped records after the restore of a backup from 0.1.0

**Found by** an independent model-run test of restores.

**How it showed.** A projection without a stored history kept 100 discarded records and skipped 100 new ones. An HTTP checkpoint passed them.

**Cause.** The restored log has format 1 at its first election, and format 1 cannot record a possible restore.

**Fix.** Each replica notes that election in memory, and the entry that raises the format carries it. It applies to the consumers that have neither
been opened nor passed the restored end since. Until the format is raised again, the limits of an unfinished upgrade apply.

**Test.** `OwnershipTest.raisingTheFormatRecordsARestoreForTheConsumersThatHaveNotContinued`.
