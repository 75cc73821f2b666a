# The append path under overload and faults

An independent model-run test read the code of [credit](../decisions/420-credit.md), the [handshake queue](../decisions/422-handshakes-and-reconnects.md),
[rounds](../decisions/430-rounds-per-node.md) and [Kafka's refusals](../decisions/450-retriable-refusals.md), and ran nodes and clients as separate
processes on one overloaded machine. It found no lost, repeated or reordered record, and five faults of fairness and availability.

## Finds

Finds 1 to 4 ran on three nodes, with links on which the log commits 5 MB/s, and without an election.

| | Trigger | Effect | Broken promise | Cause |
| --- | --- | --- | --- | --- |
| 1 | 200 threads open a session for each record of 100 kB | An append of 100 bytes in an older session waited 18 s. In the second run that session ended with `OUTCOME_UNKNOWN` | Overload ends no session | A new session got the current start tag, so the queue's virtual time did not advance |
| 2 | 60 sessions await records of exactly 100 kB | A quiet session stored 18 or 19 records in 20 s, with waits of 1.2 s | A session below its share waits tens of milliseconds longer | Equal batches have equal start tags, and ties went by arrival |
| 3 | A session with records of 1 MB competes with 260 others | It ended with `OUTCOME_UNKNOWN`, with default settings | Overload ends no session | Its share of one record took longer than `appendTimeout` |
| 4 | A `PartitionedSession` with `overloadTimeout` of 200 ms offers three times the capacity | Accepted records waited 7 s, and no call was refused | That setting limits the admitted backlog | Its shared buffer compares only with `appendBufferBytes` |
| 5 | 600 connections a second send a TLS hello and stall | 13 of 50 other handshakes completed within 3 s. Release 0.4.0 completed all 50 | Each limit bounds what one client can cost the others | Each holds one of 512 started handshakes for 3 s, as entry 422 predicts |

| | Runs that showed it | Without the trigger | With the fix, one run |
| --- | --- | --- | --- |
| 1 | 2 of 2. With 40 threads and no pauses it did not appear | At most 3.9 s, if the threads keep their sessions | At most 0.54 s |
| 2 | 3 of 3 | 58 records, if the sizes vary | 95 records; at most 0.25 s |
| 3 | 2 of 2 | No failure with records of 200 kB | No failure, also beside 700 sessions. The longest waits were 16 s, so neither run reached the timeout |
| 4 | 2 of 2 | 0.43 s with an `AppendSession` | Unchanged; a [known issue](../../docs/known-issues.md#load-and-latency) |
| 5 | 2 of 2 | 50 of 50, if the connections stay silent | 50 of 50, with a draft of "Keep stalled TLS handshakes from delaying other clients" |

The fix of finds 1 to 3 is "Let small batches pass large ones in an overload".

## Fault runs

Five nodes shared a loopback of 300 Mbit/s, which kept one log overloaded. 16 partitions and two more logs were busy beside it. The producers were
anonymous, numbered, partitioned and conditional Java sessions, some with an `overloadTimeout` of 20 or 50 ms; kafka-clients; numbered HTTP requests; and a numbered
import by the command line. A call that threw `OVERLOADED` was either repeated with its number or given up.

| Run | Faults | Acknowledged records | Reported absent |
| --- | --- | --- | --- |
| 50 s | 2 kills of two nodes | 215,471 | 2,988 |
| 70 s, with Java clients of 0.4.0 | A rolling upgrade from 0.4.0 | 273,342 | 5,866 |
| 90 s, with `rack-relay=rotate` | 2 kills, 6 pauses of up to three nodes, 3 requests for a transfer | 462,879 | 6,545 |
| 60 s, after the fix | 3 pauses, 3 cuts, 2 cuts in one direction, 2 requests for a transfer | 312,315 | 4,017 |

The checker read every log from all five nodes. It compared each record's identity and offset with its answer and with four tailing readers, and checked order,
duplicates, gaps in numbers, conditions, and that absent records are absent. It reported nothing, but was not itself tested with a mutant. Each import of 60,000 lines was exact.
No session with the default `appendTimeout` and no `overloadTimeout` ended. Twice, appends stopped for 8 to 9 s when two nodes were killed soon after two others had restarted. The
latter were probably still behind; that was not isolated.

## Kafka

| Case | Result |
| --- | --- |
| kafka-clients sends 3,000 records, of which 6 or 60 exceed `max-record-bytes`; six variants, with the client ids of Connect and Streams | Only the oversized ones failed. The rest were stored once, in order, at their reported offsets |
| librdkafka 2.14 with `auto.offset.reset=latest` fetches its offsets during an outage of over 14 s; five consumers | Three started at the checkpoint, and two calls of `committed` timed out. None got a wrong offset |

## Not run

The outbox and held Kafka producers were only read. Splits of compressed batches, quotas, rights, shards, filters, proxies, archives, rewinds, restores and long round trips
were not combined with these changes.
