# Topic ids do not stop a Kafka reader from skipping after a restore

**Problem.** After a restore of all nodes, a reader with `assign` fetches at its old position on a new connection, and skips records.
[Leader epochs](kafka-position-of-discarded-history.md) failed because a restore can lower them. The guess was that a topic id that changes with the
restore would identify the stale fetch, or make clients accept a lower epoch. [A suspension](kafka-reads-suspended-after-restore.md) fixed it later.

**Failed attempt.** A prototype proxy in front of one node added Metadata 12, Fetch 13 and a topic id per history. Each reader consumed 100 records,
with automatic offset resets off. The node was restored to the empty log and got 300 other records. Meanwhile the reader had either called `pause()`
or been stopped with SIGSTOP. Each of the 30 combinations ran once, for up to 15 s. "Skips" means offset 100 and no error.

| Variant | kafka-clients 4.4.0 | librdkafka 2.14.1 | librdkafka 2.0.2 |
| --- | --- | --- | --- |
| New id in Metadata only | Skips | Skips | Skips |
| A fetch with the old id gets `UNKNOWN_TOPIC_ID` | Skips | Skips | Skips |
| A fetch with the old id gets error 44 | Paused: skips. Stopped: error | Skips | Skips |
| New id and a lower leader epoch | `LogTruncationException` | No record and no error | Skips |
| New id and a higher leader epoch | `LogTruncationException` | Paused: skips. Stopped: truncation error | Skips |

The id belongs to the client's metadata cache, not to its position. Paused readers refreshed their metadata first, and sent the new id with the old
offset, so the broker never saw the old id. librdkafka 2.0.2 stays at Metadata 4 and Fetch 11, which have no ids.

The guess about a lower epoch holds only for kafka-clients. librdkafka 2.14.1 kept sending its old epoch, which the proxy fenced. The earlier
conclusion that a rising epoch suffices for that client was wrong too: after `pause()` and `resume()` it sent no OffsetForLeaderEpoch.

**Not adopted.** Ids together with epochs would protect kafka-clients alone. They need flexible encoding, OffsetForLeaderEpoch, an epoch in every
batch, and a mapping from a discarded epoch to the offset at which its history diverged. The proxy had that offset as a constant.

**Proof that the broker cannot tell.** Two readers ran with librdkafka 2.0.2:

| Reader | Events |
| --- | --- |
| Stale | Reads 100 records. Restore, 100 appends, restart of the node, 200 appends. Fetches at 100, commits 101 |
| Healthy | Restore, 100 appends. Reads those 100 records. Restart of the node, 200 appends. Fetches at 100, commits 101 |

The bodies of their Fetch requests were equal byte for byte, and so were those of their OffsetCommit requests. The node stores nothing about a fetch,
so after the restart its state does not show which reader it serves. Any rule that refuses the first refuses the second. Storing fetches would not
separate them either: both may run at once with the same user, IP address and client id.

**The commit.** Measured on one node and on three: if the backup has the group, its consumer is suspended and the stale commit gets error 44. If the
backup lacks it, the commit registers the group at the stale offset. A reader that is restarted after that commit continues there, so the consumer
also needs `consumer rewind`.

**Rejected, not built.** Refusing a new group's first commit above the log's `restoredEndOffset`. A power loss does not set that offset, but nothing
clears it, so every later group that starts with `assign` would have to be registered first. Exempting a client whose fetch ranges start at or below
that offset still refuses the healthy reader above, and any new reader that seeks. Exempting a connection that has read the committed offset admits
a stale reader that calls `committed()`.

**Test.** `fault-tests/regressions/kafka-assign-reader-skips-restored-log.py`.
