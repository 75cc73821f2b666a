# Partitioned logs and topic settings

A model that had not written the feature ran this review.

## Method

Three nodes with TLS and logs of two or three partitions, used through the command line, HTTP, kcat and Sarama. The simulator reproduced
the states that a race or an interruption leaves. Concurrent HTTP requests reproduced the race with a deletion on real nodes, twice before
the fix and twice after it.

## Findings

| Finding | Result |
| --- | --- |
| A consumer that registered on a later partition during a deletion lost its unread records | Fixed: the deletion waits for that consumer |
| `consumer register` reported a protected consumer although one partition had it as evictable | Fixed: other options are refused before any change |
| Registering an existing consumer from a cut offset gave `OFFSET_OUT_OF_RANGE` | Fixed: `CONSUMER_EXISTS`, as on an unpartitioned log |
| With a snapshot on a later partition, `snapshot-policy=none` changed only some partitions, and the log then reported `none` | Fixed: refused before any change. A concurrent upload can still cause it, with `OUTCOME_UNKNOWN` |
| The partitions that an interrupted registration has not reached can be cut | Fixed [later](../decisions/185-partitions-inherit-before-a-cut.md) |

## What held

- The command line and kcat with `murmur2_random` chose the same partition for 601 keys, including empty and non-ASCII ones.
- Two Sarama members shared three partitions, and received all 300 acknowledged records through the kill of a node.
- A grant on a log applied to its partitions and to no other log, through the command line, HTTP and Kafka.
- A re-created log started at the highest end offset of its predecessor, and refused a read of an older offset.
- With `retention.ms=1` and 4 MB over a `retention.bytes` of 1 MiB, a compacted topic kept every record and refused a snapshot. Another
  topic was cut only below its consumer's checkpoint.
- Counts outside 1 to 4,096 were refused by name through all three interfaces, and so was a change of the count.

## Changed tests

`WireFormatTest`, `WireClient` and `RestoreScenario` are as strict as before. The mutant `deletion-ignores-partition-consumers` had been
removed, and is restored.

## Not covered

Connect, Streams, Debezium, kafkajs, archives, pauses, power losses, large partition counts and speed.
