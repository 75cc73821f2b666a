# Changed tests, and fault runs on the merged code

A language model that wrote none of the reviewed code ran this review.

## Method

It read the changes to existing tests, fault workers and mutants from `46cc8422` to `73a4ffa5`, except those of the console and the quotas. Where a change could hide a regression,
it ran the former test against the new code. The runs below used `23debf96`, on a loaded machine.

| Run | Result |
| --- | --- |
| Campaign, seeds 1 to 3,000 | None failed. Seed 872 passes, but a seed does not reproduce across sources; `SlowReadTest` guards its bug |
| `run-faults local --seed 1 --duration 3m --logs 4` | Passed, with 540,963 acknowledged appends |
| `run-upgrade` from 0.2.0, 360 s | Passed |
| The four changed mutants and two related ones, `--named-only` | All caught |
| `run-faults local --seed 2 --duration 4m --logs 6 --nodes 7 --read-proxies 2 --power-loss` | Failed `RECOVERY` and `SUFFICIENT_EVIDENCE`, because [a sharded consumer could not join a partition by its name](../bugs/consumers/shards-of-named-partition.md). With the fix, the same command passed on all six logs |

## Findings

| Test | Change | As strict as before? |
| --- | --- | --- |
| `AsyncSubscriptionTest` | Answers the queries for the end of the log, and expects their exact sequence | **No.** Stricter for answered queries, but it dropped unanswered ones. The former test still passes, and is restored beside it |
| `LimitedBandwidthTest` | `restartsNoStreamWhoseDirectSendsAreStillQueued` was removed with its withdrawn fix | **No.** The bug is open and had no row. It now has one, and an `expectedToFail` test |
| `RetentionPlannerTest` | The stalled consumer checkpoints once | **Follows a changed rule.** The former test fails with `UNKNOWN`: a consumer without a checkpoint is now stalled after 67.5 s instead of 15 |
| `FairOverloadTest` | The bulk load has 160 records per session instead of 120 | Yes. With 120 no append fails, but the load ends after 7.0 s, below the 8 s that the test requires |
| `MembershipTest` | Erases the restored node's marker | Stricter for the vote rule, whose mutant is caught. The variant with the marker passes too, but is no longer run |
| `FanOutTest` | The expected failure became an exact count of 11 reads, with blocks | Stricter. The offsets are still exact; stripes without blocks are no longer tested from disk there |
| `FailoverCostTest` | 1 s also above 300 nodes, instead of 3 | Stricter; the default of 9 nodes is unaffected |
| `StorageWorkload` | Allows fewer states after a crash in a truncation of shared entries | Stricter |
| `FileDamage` | Damage of a shared segment or of `shared-epochs` counts until it is replaced | Yes. It keeps damage on a minority, as the promises assume, so further disk faults can come later |
| `ReadProxyTest` | Also checks that the reader has left the proxy within 4 s | Stricter |
| `SlowReadTest` | Requires all records after 3 s instead of 20 | Stricter |
| `MonitoringTest` | Reads metrics and runbooks from their new pages | Yes |
| `UpstreamPacerTest` | The stub can drop readers from the cache | Yes. The existing cases get the same summaries |
| `IngestPlacementTest` | Moves to the log's loop before the former assertions | Yes. The new initial placement has its own test |
| `HealthyDiskTest`, `LeadershipPolicyTest`, `ReaderRateControllerTest`, `PacedConnectionTest`, `SubscriptionSharingTest`, `ForwardingTest`, fixtures | New parameters, helpers and cases | Yes. One case of `ReaderRateControllerTest` came and went with a reverted change |
| `PausedReadersTest`, new in this range | 300 of its 400 readers became Kafka readers, and all pause at once | Same memory limit, but no reader pauses at the end of the log any more. It does not reproduce its bug, as the known issues say |
| `RestoredOffsetTest` | The expected failure now requires the refusal | Stricter. `ElectionTest` and `LeaderEpochIndexTest` only pass a new field |
| `KafkaConsumerWorker` | Repeats a failed commit | Yes. Every attempt is still recorded and checked |
| `FaultActions`, `RandomFaults`, `ProxyFaults` | Can pause instead of kill, for the soak | Yes. `run-faults local` exempts no process |
| Mutant `unknown-activation-discards-replica` | One edit instead of two, against a new test | Stricter. The other edit is `discard-precedes-log-matching` |
| Mutants `proxy-serves-cache-below-floor`, `balancer-ignores-probes`, `overdue-run-is-not-resent` | Follow their source lines | Yes |

## Not covered

The other mutants, the soak, TLS, stock Kafka clients, real network delay, and the join of a named partition through HTTP or the command line. No run had quotas set or starved a leader on purpose,
and none counted whether grouped appends or block stripes occurred. The runs above precede `1d2b314c`, which adds a field to votes. Only seeds 1 to 1,000 and the upgrade (120 s) were repeated after it, on `51c4cde4`; both passed.
