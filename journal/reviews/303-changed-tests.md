# 303. Changed tests since 6fc88293

An independent model-run review read every change to an existing test, checker, driver, fault script and mutant from 6fc88293
through a144adcc, the new tests, and the changes to the manual. It ran only the load of one case of `FairOverloadTest`. No seed was
replaced, no stored-data fixture was regenerated, no test lacks an assertion, and each mutant's quoted line exists.

## Weaker than before

| Test | Change | Verdict |
| --- | --- | --- |
| `FairOverloadTest` | Four cases limit the leader's links, since a fix had raised the capacity | The reason holds. But 5 MB/s was chosen after 6 to 8 had failed, so the excess is 2.5 shares instead of about 2.1, and nothing tests the threshold of 2 |
| `RestoredRightsTest`, new | Two cases went from three nodes to one after a failure | The wait for trust that failed them is documented. But no test shows a suspension on followers now; a flush on every voter would have kept that |
| The kafkajs driver | It drops a batch that was fetched before a join | The client's source confirms the cause, and the checker is unchanged. The fault suite no longer runs the default `eachBatchAutoResolve` |

The load of `refusesASustainedExcessPromptlyByDefault`, on its seed. The test allows 2 s. No result is a wrong answer.

| Capacity in MB/s | 4 | 4.5 to 5.5 | 6 | 7 | 8 | As before the change |
| --- | --- | --- | --- | --- | --- | --- |
| Failed sessions, of 3 | 2 | 3 | 1 | 0 | 0 | 0 |
| Seconds from the load's end to the last result | 3.7 | 0 | 4.9 | 7.1 | 4.5 | 1 |

## As strict, with a reason that holds

| Test | Change |
| --- | --- |
| `RestoreScenario` and nine classes | They also run with markers, and trust disks only for a moved log that asks for it. `RestoreTest` reads all voters, and `DiscardedBlobsTest` passes tokens |
| `RackRelayTest` | It cuts both directions, since either node can relay |
| `PreconditionsTest`, `RewoundMemberTest`, `LimitedBandwidthTest`, `ArchiveHistoryTest`, `ArchiveRestoreTest` | Expected failures are inverted. The eviction of a protected consumer is now refused, and tested in `MissingRecordsTest` |
| `MemoryQuotaTest`, `KafkaReadsTest` | They asserted a bug: closed connections, and no suspension in format 3 |
| `OutboxRelayTest` | A trigger replaces the write lock, since the relay now writes before it appends |
| `ReplacedGroupTest` | The node stops before its clients, whose closing would end the wait |
| `TruncatedFramesTest` | It appends the entries that recovery has cut, as a leader would. Only shared segments need a second repair after a restart |
| `kafka-join-outlasts-power-loss.py` | Its first member polls again, or the control would wait for that one |
| `ConditionsHold`, `EvictionsAreJustified` | The first accepts 0 only for the log's first offset; the second is stricter |
| `ConsumerContractTest` | Three interfaces and sources. It now waits for its projections, which closes the open point of [280](280-changed-tests.md) |

The case of a missing last object in `ArchiveHistoryTest` became an expected failure, because its fix had lost records and is undone.

## Promises that gained a condition

None was dropped.

| Promise | Condition |
| --- | --- |
| A Kafka producer's retry is stored once | Not for Streams after a failed send, or kafkajs with a request timeout below 0.8 s |
| A Kafka lookup by time fails if its match was cut | Behind a cut record with a future timestamp, it can skip other cut matches |
| Sessions share an overloaded log equally | A known issue with different `batchBytes`. The guide's "one above it fails" holds only above twice the share, as before |
| A disk restore gives the cluster as of the copy | Rights wait for `access confirm`. On other hosts, an archived log gives up all records below its original's floor |
| Records above the floor are readable | After such a restore the floor can stay below deleted records, whose reads fail |
| A restart keeps an archive's instance | Not if half of the voters lost their markers; it had been all |
| A log has 4,096 anonymous sessions | New ones are refused without memory, and `session expire` removes old ones |
| Members need no resumption after a rewind | aiokafka does on an idle log |
| A token covers a whole partitioned log | One of partition 0 notices no opening in the others |
| A quota allows one burst | One more after a change of leader; the behavior is unchanged |

## Tests of real processes that depend on time

| Test | Dependence |
| --- | --- |
| `RecordingClientIT` | Single calls with a timeout of 2 s, right after all flushes stalled. It also assumes that the unanswered registration commits |
| `BenchAndDemoIT.benchVerifiesLogsThatAreCutWithoutAReader` | Over half of the records must be cut within a run of 6 s |
| `ConsumerContractTest` | It now also starts over a dozen JVMs at once, under a lease of 6 s |
| `StaleRequestTest.fencedAppendIsNeverReportedAsAbsent` | It must win a race in 2,000 attempts |
| `kafkajs-delayed-request-stores-twice.py`, `paused-projection-fences-holder.py` | They wait 4 s and 10 s for the fault, so a slow machine can hide it |

Two such dependences in `RewoundMemberTest` and `UnavailablePartitionTest` were corrected.

## Open

- The first two weaker tests, and `RecordingClientIT`.
- Eleven of the 18 known issues that lose data or give a wrong answer have no test.
- `run-oversized-upgrade` is not in `.ci/run`.
