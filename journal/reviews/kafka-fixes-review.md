# Review of the Kafka fixes of 0.3.0

An independent model-run test with stock clients on real processes: eight nodes with TLS and users who may only append or only read, and
five nodes during a rolling upgrade from 0.2.0.

## Failed

| Observation | Cause | Fix and test |
| --- | --- | --- |
| After a planned handover, every kafkajs producer failed on a log of which its one broker had no replica | The broker asked its cached leader for a report. A former leader answers that too, so the cache was never corrected | A leader call rejects a follower's report. `ForwardingTest` |
| During the upgrade, a kafkajs producer with two topics used up its retries | An upgraded node named a node of 0.2.0, which does not forward, as the one broker | One broker only from format 3 on. `ForwardingTest` |
| aiokafka below the floor of five logs raised nothing, and fetched without a delay | One topic's failure completed the fetch, and the empty results of the others reset their counts of refusals | A result without an outcome keeps the count. `FetchTest` |
| A Java reader with `assign` read on in a re-created log, but all its automatic commits were refused, so it held no floor | Its connection had used the deleted log | That refusal remains only for a log that starts at 0. `DiscardedHistoryTest` |
| A group joined a re-created log without being registered; the first lookup by time failed | The connection had cached the deleted log | A join resolves the name, and a query is repeated on the new log. `DiscardedHistoryTest` |
| 6,800 commits of one offset with changing metadata took a log of 1 MiB to `DISK_FULL` | Each is an entry behind the last record | They are refused above 80% of the budget. `KafkaCommitsTest` |

The first bug looked like an effect of the test's rate of handovers, until a new producer failed on its first call.

## Held

- aiokafka stored and read 2,578 records on each of five logs, once and in order, through handovers, a restart of its broker and two moves.
  Sarama did so with 627 on each of four logs with a first offset of 500, through handovers.
- Forwarding stored no record of a user without `append`, with or without acknowledgements.
- After a rewind, commits without a generation were refused after `committed()`, on new connections and under a new leader.
- Unchanged commits through Kafka and HTTP, with a token or an epoch, left a log below 2 KiB.
- The README's first known issue is as described: the reader skips records, and its commit succeeds only if the backup lacks the group.

## Unchanged

- Advancing checkpoints use a log's budget. 4,700 took one of 1 MiB without a snapshot to 1.2 MiB. It accepted appends again only when both a snapshot
  and the checkpoint were at its end, since the entries follow its last record.
- Sarama passes on no fetch error by default, according to its source. Only `OFFSET_OUT_OF_RANGE` stops it, and other clients skip records on that error.

## Changed tests

| Test | Verdict |
| --- | --- |
| `PowerLossTest` | Stricter: it expects a refusal of every commit that was refused, and of those that were accepted |
| `GroupTest` | As strict, with one exception. A commit above an operator's forward checkpoint is now accepted. It cannot undo that move, and lower ones are refused on any connection |
| `ObservedEpochsTest`, deleted | Its method was removed. `DiscardedHistoryTest` covers its other assertion |
| `LateSender` | It also exempted checkpoints without an epoch, which must take an entry. Tightened |

## Open

Seed 511 of the simulator fails at commit 3f9191e4, before these fixes; the other 1,499 of the campaign passed with them. The metadata log enters a joint
membership that adds node 7, whose disk is then rolled back twice and has no replica of that log. After power losses no voter is active, so an election needs
all of them. Node 7 creates no replica, and the log waits for `trust-disks`.
