# Readers and projections continued at an offset of another history

Found by an independent model-run test of the clients, for a log that was created again; a restore from a backup does the same.
The projection skipped records and published a wrong snapshot.

**Cause.** An offset was the whole position.

**Fix.** Each leadership has a history id, a hash of its first entry; the replicated state keeps the last 256 that wrote records.
Readers get it with their records and send it back when they resume, and the replica answers `HISTORY_DIVERGED`. Applications store
`getHistory()` with an offset, and projections the text from `setHistory`. A projection that stores none is refused if the log is
shorter than its offset or lacks its consumer. Comparing the record before the offset was rejected: it costs a disk read per failover,
and is impossible at the floor.

A Kafka group skipped 100 of 300 records of a re-created log, since the coordinator only dropped its lease. It now removes the
members, who then ask for the checkpoint. After a restore they already did. A Kafka reader with `assign` sends nothing but an offset.

**Cost.** Up to 5 KiB per state checkpoint. A projection with a durable offset, no stored history and no registration must be
registered first. One that stores no history still cannot see a restore that happened while it was stopped, once the log has regrown.

**Test.** `IdentityTest.endsReaderWhoseRecordsWereDiscardedByRestore`; `AccountBalancesTest.restartedProjectionRefusesLogThatWasCreatedAgain`
and `restartedProjectionRefusesOtherHistoryOfItsLog`; `GroupTest.removesMembersWhoseLogWasCreatedAgain`.
