# Kafka commits without a generation undid rewinds, and Sarama's were never stored

**Found by** independent model-run tests with librdkafka and Sarama.

## Rewinds

**Symptom.** After `consumer rewind` from 500 to 0, a reader with `assign` committed 1000. That took a reconnect after another client's
OffsetFetch, or only its own `committed()` call.

**Cause.** Such a commit names no state. The listener took an OffsetFetch for proof that the reader had started over. After a possible restore it
asked all nodes which ranges a hash of user, host and `client.id` had fetched.

| Option | Result |
| --- | --- |
| Another inference | Not tried: an old reader and its successor can send identical requests |
| Leader epochs | [Failed earlier](kafka-position-of-discarded-history.md) |
| Refuse every commit without a generation, always | Breaks all readers with `assign` |
| Refuse them from a rewind or a restore until `consumer resume` | Chosen |

The suspension is replicated, and checked when the command is applied. It has an id, so that a late `resume` cannot end a later one. The four
commands that set a checkpoint got one optional field, with the sender and the metadata. A separate command would have needed a second path
during upgrades, and its own admission rules for a full log.

**Cost.** A power loss of most replicas looks like a restore, so readers with `assign` need `consumer resume` after it. They keep reading, and hold the floor.

**What stayed.** The plan was to delete the recognition of tools too. Without it `--reset-offsets` looks like a reader's seek, which a
reconnecting old reader undoes. A tool's rewind now starts a suspension, and a tool passes only one that a tool has started. The epoch that a
connection has observed also stayed: it fences a reader that a native instance or a group has replaced, which is no rewind.

**Wrong guess.** `resume` first made the epoch exclusive. A fenced reader could then no longer continue by committing the checkpoint itself.

## Request versions

Only Sarama 1.22.1 was run with these versions; the rest is from the clients' source.

| Client | Selection | Was missing |
| --- | --- | --- |
| Sarama 1.22.1 | From `Config.Version` | OffsetCommit 1, OffsetFetch 0, DescribeConfigs 0, CreateTopics 0 and 1 |
| Current Sarama, franz-go | Negotiated | Nothing |
| kafka-go | Partly fixed, such as OffsetCommit 2, OffsetFetch 1 and ListOffsets 1 | Nothing |
| aiokafka 0.10.0 | From a broker version that it infers from the ranges | Nothing |

Sarama 1.22.1 defaults to Kafka 0.8.2, which has message sets and no idempotence. Serving that needs a conversion of every batch, so such requests get error 35.

## Registration at the first join

Sarama starts at the newest offset, without an error, if its committed offset is below the earliest. A group must therefore hold the floor before it reads.
The join registers it after all its logs have accepted it, so a refused join leaves nothing. The console consumer's generated ids are exempt:
each run would leave a consumer that holds the floor for good.

**Tests.** `KafkaCommitsTest`, `GroupTest`, `PowerLossTest`, `RestoredConsumerTest`, `StockClientsSuite`, and the invariant `SuspensionsAreEnforced`.
