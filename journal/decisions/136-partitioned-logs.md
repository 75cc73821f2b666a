# Partitioned logs

## Problem

One log ends at one leader. CreateTopics refused 8 partitions, so one member of a Kafka group got every record. Connect and Streams
could not create their topics.

## Decisions

Only the chosen designs were built; the others were rejected by reasoning.

| Question | Choice | Rejected |
| --- | --- | --- |
| Addressing | A partition is an ordinary log named `LOG:P`, so every request and tool already works on one | A partition field in each message |
| Atomic creation | One record creates all. N-1 empty records precede it and reserve the offsets from which the ids derive | N ids from one offset: a node founds replicas only for ascending creation versions, and equal versions share an event loop |
| The count after a restore of the catalog | Each replica's descriptor has it, and ids are consecutive, so adoption rebuilds the log | A separate catalog entry, which a restore can lose |
| Atomic deletion | The entry in partition 0 is the commit point, and the controller finishes the rest. Consumers are registered there first. One that registers on a later partition meanwhile delays the removal | Two-phase commit, which needs a prepared state in every log and would only close the race with a registration on one partition |
| Initial budgets | All partitions are judged together | One by one: the k-th gets 1/(8k) of the disk, which is used up after 1,600 |
| Growth | None | Splitting, which moves keys under running producers and readers |
| `cleanup.policy=compact` | `snapshot-policy=none`, which refuses snapshots and so every cut | The default policy, under which any snapshot permits a cut |

## Wrong guesses

- The deletion entry of later partitions had a flag to ignore consumers. `HostileRequestTest` deleted an ordinary log with it, and a
  [review](../reviews/154-partitioned-logs.md) deleted the unread records of a registered consumer. The flag is removed.
- The record of 4,096 partitions has 147,662 bytes, and the metadata log refused values above 128 KiB. Each retry then restarted the
  controller. The limit is now 256 KiB.

## Measurements

One run each on a loaded machine, with five nodes and 100,000 keyed records. Times are in seconds, and include the start of the command.

| Partitions | `log create` | `append` | `read` | HTTP read | kcat read | `log delete` |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 1.3 | 1.4 | 1.2 | 1.3 | 1.3 | 0.5 |
| 500 | 4.9 | 1.2 | 1.9 | 0.4 | 1.2 | 0.6 |
| 4,096 | 28.6 | 3.8 | 3.9 | 2.2 | 3.9 | 3.0 |
