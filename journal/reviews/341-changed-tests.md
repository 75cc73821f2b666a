# 341. Changed tests since 2ba62327

An independent model-run review read every change to an existing test, checker, harness and mutant from 2ba62327 through 022775fb, the new
tests, and the changes to the manual. It ran only `librdkafka-replaced-member-moves-checkpoint.py`, which passed 6 of 6 runs at 68e39e36. No seed
was replaced, no stored-data fixture changed, and no new test lacks an assertion. `.ci/run` runs each test that gained the tag `long`.

## Weaker than before

| Test | Change | Verdict |
| --- | --- | --- |
| `ReplacedGroupTest` | One case no longer runs with a new client of kafka-clients, and a second uses librdkafka instead | It follows the product: 2b87f90c undid part of a fix, which had stalled groups. That overlap is open again, and a known issue. `recognizesAJavaMemberWithoutMemberIdOnANewConnection` shows it, but is not named as an expected failure |
| `RecoveryCheck` | If a full log's archive waits for format 4, it finishes the upgrade, and then requires an upload and the append | Seed 37587 now passes by the operator's remedy, not by a fix. `ArchiveUpgradeTest` keeps the bug as an expected failure. The exception is wider than that bug: it accepts every reason for a new instance, and does not check that markers were lost |
| `LocalRun` | The first fault waits until every shard has a checkpoint, or for 60 s | A change of timing against a predicted flake; no run had failed. Cuts now meet more faults, but a shard's first assignment meets none, and a wait that expires reports nothing. No check or limit changed |

## As strict or stricter

| Test | Change |
| --- | --- |
| `RecordingClientIT` | A legitimate correction. It tests the recorder and the checker, and repeats only its setup and the read of the decisions. An attempt must still have an unknown outcome, and the final assertion is unchanged |
| `ChangedRetryTest` | An expected failure is inverted, in four variants. The case of equal records expects a second refusal, which is the cost of the fix for a lost send. It still checks every end offset |
| `ArchiveRestoreTest` | The request to trust empty disks is now refused, which a new case asserts. The former case calls the replica directly, and keeps its assertion |
| `quota-unknown-to-proxy` | Stricter: the original mutant again, with a new scenario. This closes the point of [331](331-changed-tests.md) |
| `ObjectStoresTest` | Stricter: a pipe replaces the sleep that could hide the fault |
| `MonitoringTest` | An unlisted proxy gives 503 instead of 400, and the message is checked too |
| `FiltersAndShardsTest`, `StaleRightsTest`, `ArchiveHistoryTest`, `RestoredSuspensionTest` | More assertions or cases |
| `AccessRestoreTest`, `AccessPolicyTest`, `WithheldPartitionsTest`, `ForgottenNamesTest`, the harnesses | Changed signatures and moved code, with the same assertions |

## Earlier changes, since 64a2c9ed

| File | Verdict |
| --- | --- |
| `SimulationRunTest` | As strict in CI, which runs the same 120 seeds and requires the same rare paths. `mvn verify` runs 12 seeds, without those paths or the replay |
| `ClusterCopyTest` | Stricter: the same observer as a method, and a new case |
| `SimulatedObjectStore` | Four more faults, all off by default. It draws the same random numbers as before |
| `PausedReadersTest` | The original case keeps its load and its limit on resident memory |
| `RestoreTest` | With erased markers it asserts what it did, and reads all voters. Its two assumptions skip only the added runs with markers |
| `LimitedBandwidthTest`, `kafka-join-outlasts-power-loss.py` | As in [303](303-changed-tests.md). No bound changed |

## Promises that gained a condition

None was dropped. Only the first changed in `guarantees.md`.

| Promise | Condition |
| --- | --- |
| A drained node gets no new replica | Except of a new log that lacks other nodes. The behavior is old, but the promise had no exception. **This is a weaker promise, not a fix** |
| A replaced member cannot move the checkpoint | It can move it back after a join on a new connection, also with librdkafka. The bug is narrower than before, and `guarantees.md` still says "Holds for `subscribe`" |
| A successor waits for a member within a batch | Not if a new client of kafka-clients has its host and client id |
| A Kafka fetch below the floor gets error 44 | Up to 5 s later after a pause or a reconnection |
| Kafka clients work | A rejoined member that seeks back must first commit the checkpoint. Sarama needs a new producer after it has given up a record. kafkajs needs `metadataMaxAge` to leave a paused node, and two retries for a repeated record without a key |
| Connect's dead letters are stored | With another `client.id` for the producer, not if the task started before format 4 |
| An unavailable partition stops no read of the others | A read from a checkpoint fails when it opens |
| A full log refuses appends | With an archive whose upload is in its backoff, after up to 20 s |
| A restore keeps grants | It omits one that overlaps a revoked right, also for the other logs of its prefix. `--confirm-rights` omits rights after over 1,024 revocations |
| `log trust-disks` starts a log from empty disks | Not a log that was restored from an archive |

## New tests that depend on real time

| Test | Dependence |
| --- | --- |
| `librdkafka-replaced-member-moves-checkpoint.py` | It allows 12 s for the join, so a slow machine can hide the bug. A join on a new connection could fail it, which was not seen |
| `kafkajs-probe-loses-confirmed-send.py` | Its pause must fall between two requests of one send, or it passes without the fault |
| `kafkajs-producer-stays-on-paused-node.py`, `librdkafka-waits-after-long-outage.py` | They expect no answer for 90 s and 15 s, so a slow machine can hide a fix |

## Changes after 022775fb

A second independent model-run review read the changes to `simulation`, `kafka/src/test` and `fault-tests` through 2570802f. It ran only seed 51758,
with the old checker, the new one, and a copy that prints when it uses the source's manifest.

| Test | Verdict |
| --- | --- |
| `ArchiveIsComplete`, the old check | It was wrong. The seed fails with it and passes with the new one, which uses the source's manifest once. At that step the fork had archived nothing of its own, its pin was stored, and that manifest had the same roots and last index (29) as the log's state. Nothing was missing |
| `ArchiveIsComplete`, the new check | As strict for every instance that has a manifest, and it still compares every entry of the log's own roots. **Its exception is slightly wider than the cause:** it does not require that the fork has yet to commit an upload. A fork that lost all its manifests passes while the source's last index is at least the fork's archived one, as after a restore of older disks. Requiring that the last root is inherited would close that |
| `ChangedRetryTest` | It follows the product: 6a21923a removed the second refusal, and with it the assertion that no probe stays cached. It still checks every end offset. The remaining duplicate is a known issue with a script |
| `CachedProbeTest`, `MoveReportTest`, `kafkajs-cached-probe-stores-send-twice.py` | New, each with assertions. `probesAProducerWithoutKeys` shows a known issue, but is not named as an expected failure. The script depends on a race, so a pass does not show a fix |
