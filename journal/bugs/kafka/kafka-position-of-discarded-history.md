# A Kafka reader continued at a position of a deleted log, or of a discarded history

**Found by** an independent model-run test of restores.

**How it showed.** librdkafka with `assign` read 100 records. The log was deleted, created again and filled, and the reader continued at offset 100.
After a restore it did the same, and its commit passed the new records.

**Cause.** Fetch and OffsetCommit name a topic and an offset, and the listener resolved the name anew without comparing.

**Fix.** A connection remembers the log in which it has a position: `FetchPositions` for fetches, `ObservedEpochs` for commits. A position is
stale if that log is gone, or if it was ever beyond the end, which a read barrier rules out within one history. A stale fetch gets empty
responses for 15 s, and then error 44. An immediate error would end Java members, which their heartbeats are about to reset; a retriable one
would send the client to a node that does not know it. A restore closes all connections, so a commit beyond the consumer's `restoredEndOffset`
is refused until its connection has read the committed offset.

**Cost.** A fetch no longer waits for an offset beyond the end. A power loss of most replicas looks like a restore: a reader with `assign`
whose next commit includes newer records is refused until it calls `committed()`, which automatic commits hide.
[A later fix](kafka-commit-refused-after-power-loss.md) narrows that.

An independent model-run test found that an idle connection keeps its position in the deleted log, and stops a reader that returns to it. Expiring
positions was rejected: a reader that only paused would skip records, which is worse than an error.

**Still open.** The first fetch on a new connection, after the log has grown past the position. For librdkafka 2.0.2 and kafkajs no fix is
possible: they know neither leader epochs nor topic ids, so the request equals that of a reader that seeks to that offset.

**Failed attempt: leader epochs.** A prototype proxy in front of one node added Metadata 9, OffsetForLeaderEpoch and an epoch in each batch. Three
readers with `assign` were stopped while the log was created again and filled, and then ran for 20 s.

| The new log's epoch | kafka-clients 4.4.0, librdkafka 2.14 | librdkafka 2.0.2 |
| --- | --- | --- |
| Higher | Start over at 0, and read all 300 records | Skips 100 records |
| Lower | No record and no error | Skips 300 records |

So the method works only while the epoch of a name never falls, and the cluster has no such counter. A restore rolls back every stored one, an only
voter starts no new history, and terms taken from the clock fall with it. It was not adopted. Topic ids (Metadata 10) might make clients accept a lower
epoch; [a later attempt](kafka-topic-ids-miss-restore.md) tried that. A restore would also need the offset at which each history ends.

**Test.** `DiscardedHistoryTest`, `FetchPositionsTest`, `ObservedEpochsTest`.
