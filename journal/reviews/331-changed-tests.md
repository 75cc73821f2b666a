# 331. Changed tests since a144adcc

An independent model-run review read every change to an existing test, checker, workload and mutant from a144adcc through 2ba62327, the new
tests, and the changes to the manual since 43b3cd0c. It ran only `StorageCrashTest`. No seed was replaced, no test lacks an assertion, and each of
the 177 mutants quotes code that exists. Six suites gained the tag `long`, and `.ci/run` runs that tag.

## Weaker than before

| Test | Change | Verdict |
| --- | --- | --- |
| The mutant `quota-unknown-to-proxy` | It survived, and now removes two later checks too ([330](330-soak-and-mutants.md)) | It is easier to catch. No test shows that the original check is needed by itself |
| The archive campaign | It runs `log trust-disks` after some restores, since seed 833 waited | The wait is correct. The first version also excused restores within the fault model. Now a majority, but not all, of that log's voters must have written |
| `StateSizeTest` | Unclosed sessions now expire, where the oldest had to survive. A new case went from 400 names to 300 | Both follow the product, which now counts 1,200 bytes for a name instead of 700 |
| `TimestampLookupTest` | A cut future timestamp is ignored only in format 4 | Format 3 fails such a lookup again, as in 0.3.0, instead of skipping matches |
| `AccessRestoreTest` | Rights from an archive of 0.3.0 are confirmed first | The price of reviving no revoked grant |

## As strict or stricter

| Test | Change |
| --- | --- |
| `RetentionOperator` | As strict. It repeats a failed publication, as a full log requires. Each attempt is recorded, and no check or limit changed |
| `FairOverloadTest` | Stricter: three capacities, and the threshold from below. The four capacities that miss 2 s are expected failures, which still check every result |
| `RestoredRightsTest` | Stricter: three nodes again, and each is asked. It waits for flushes before a restore, and the bug that this would hide has its own case |
| `RewoundMemberTest`, `ReplacedGroupTest` | They expect error 22 for kafka-clients, and 25 for the others. At first one accepted both for any client |
| `FiltersAndShardsTest`, `ConsumerVariant` | A refused checkpoint now throws. The first asserts that, and the second ignores only `DISK_FULL` |
| `CatalogDeletionTest`, `DiscardedBlobsTest`, `LostMajorityTest`, `PartitionedClientTest`, `SnapshotSpaceTest`, `KafkaReadsTest`, `PreconditionsTest` | They assert the fixed behavior instead of the bug |
| `ProduceTest`, `AccessControlTest`, three mutants | Cases moved to `DeadLetterTest`, a command was removed, and quoted code changed |

## Promises that gained a condition

None was dropped.

| Promise | Condition |
| --- | --- |
| A log keeps 4,096 anonymous sessions | Without memory they expire earlier, even those of running producers. Their retries are refused |
| A new log starts at its predecessors' end | After 65,536 deleted names, even an unused name starts at the highest forgotten end |
| A restore from the archive keeps grants and tokens | Some of an archive of 0.3.0 need `--confirm-rights` |
| It keeps the floor and the snapshots | If a snapshot was not uploaded, it returns to an earlier floor |
| A token covers a whole partitioned log | Before format 4, only partition 0 is checked |
| A lookup by time ignores a cut future timestamp | Not before format 4, or in a compressed batch |
| Rights stay valid while voters move | Moving all metadata voters to other disks and hosts at once suspends them |
| Kafka groups and Connect work | A member of kafka-clients that ends after a rewind stops its group for `max.poll.interval.ms`. A sink with a dead letter queue needs `append` for its admin client. A group cannot have a filtered consumer's name |
| A silent upload lasts 30 s | Only 5 s if a growing neighbor needs its space |
| A proxy takes up to 512 MiB | A known issue: 515 MiB with paused readers of 16 MiB records. The new cases of `PausedReadersTest` do not check resident memory |

Streams no longer stores a retry twice, and the conditions on kafkajs's retries and on restored rights became narrower.

## New tests that depend on real time

| Test | Dependence |
| --- | --- |
| `ObjectStoresTest.objectThatIsUnreadableForAMomentIsNotDamaged` | It sleeps for 50 ms, so a late first read hides the fault |
| `PausedReadersTest` | It sleeps for 150 ms in each of 100 steps, which only lengthens the load |
| `MovedProducerTest` | After a stall of 1 s it accepts the loss of the delayed batch |
