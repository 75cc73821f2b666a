# 206: Changed tests, session windows and shared reads

A model that had not written these changes reviewed `94188473..a3b7235a` **by reading**. It ran nothing, so no finding is reproduced.
Reviews [203](203-payment-features.md) and [204](204-shared-segments.md) judge the tests that are not listed here.

## Findings

1. **`BELOW_FLOOR` can recommend one shard's snapshot for the whole log.** `a3b7235a` changed the floor's limit, but `SnapshotCatalog.findRestorable` still ends with
   the newest snapshot of any kind, and `ReadFailures` sets `kindMatches` for a reader without a kind. With that commit's test data, a read from 0 is told to start
   from `index.1-of-2` at 90, although the floor is 40. A reader that follows this lacks the other shard's keys. `findStart` and the eviction's answer use the same
   method. Projections compare the kind, and are not affected.
2. **A filtered consumer's snapshot still counts as one of all keys.** Its kind ends in the filter's hash (`RecordFilter.formatKindSuffix`), which
   `findNewestOfAllKeys` does not recognize. It therefore permits a cut of records that the filter excluded, unless a consumer or a required kind holds them.
3. **A process can mix the records of a cluster and of its running copy.** `SharedReads.LogKey` identifies a cluster by its UUID, which a copy keeps. A borrower
   compares only the history before its offset. If it is still in the common prefix, it follows its lender into the other cluster's records. Its own source rejects it
   only when it subscribes again. This needs one process with readers of both, each limited by the network and within 32 MiB of the other. Adding the bootstrap
   addresses to the key would prevent it.
4. **No campaign of format 3 has shards or the partition operator without an archive.** `SimulationRun` starts both if `seed % 13 < 3`, and the archive if
   `seed % 13 < 4`. An archive keeps the records below the floor readable, so the default configuration has less coverage. Seeds that start in an older format have shards and no archive.
5. **The limit on the slowest append during one follower's catch-up is no longer tested.** `expectedToFailCatchUpDelaysNoAppend` required a maximum of 25 ms at the
   full rate. Its successors require a p99 of 25 ms at that rate, and the maximum only at 70% of it with two followers. The README's known issue was removed,
   although [entry 170](../decisions/170-catch-up-on-limited-links.md) reports a p99 of 47 and 78 ms in two of four seeds of the same scenario.

## Changed tests

| Test | As strict as before? |
| --- | --- |
| `RecordingClient` | Yes. The new event has the outcome `UNKNOWN`, so it only permits the eviction of one consumer whose registration was evictable, as a successful registration does. The checks for missing decisions concern acknowledged releases, observed evictions, the chain and the floor, and are unchanged. It explains only the violation "concerns a protected consumer"; the failed run's history was not available, so the cause of that failure is not confirmed |
| `RecoveryCheck` | Yes. The log refuses to unregister a single shard, and the accepted errors are the same |
| `LimitedBandwidthTest` | Stricter than the expected failure, and weaker than its goal: finding 5 |
| `LimitedBandwidthLeaderTest`, `FanOutTest`, `ArchiveIT` | Stricter. An expected failure became an assertion in each. `FanOutTest` has a new one, which the README lists |
| `RackRelayTest` | Stricter: it checks every frame. After the congestion it now allows 1 s instead of 6 |
| `FairOverloadTest` | Yes. `max-bytes` rose from 64 to 256 MiB for the new cases; the old assertions are unchanged |
| `CatchUpBudgetTest` | Yes, for a replaced mechanism. The rule of a quarter of the rate is gone. A backlog must still be read at about twice the append rate, now within 5%, except during a burst |
| `StorageCrashTest` | Yes. A fifth of the seeds write asynchronously, and there are 25% more tries |
| `LoopDisk` | Yes. It repeats a failed `umount` for 10 s, and then fails as before |
| `AsyncSubscriptionTest` | Slightly weaker. It still forbids a new read, but allows any number of questions about the log's end, and ignores other requests on other request ids. A count would restore the bound on idle traffic |
| `SimulationRun` | The checks are the same; for the coverage see finding 4. Archives and proxies are now drawn independently |
| `DeduplicationTest`, `AsyncSessionTest`, `SessionTableTest` | Yes. They cover windows of 32, of 8, and both |
| `RoutePlannerTest`, `ElectionTest`, `LeaderTest`, `HistoryChecker`, the fault generator | Stricter: new cases and faults |
| `TailReader`, `FailoverCostTest`, `LargeCluster`, `StripedReadTest`, both `TestCluster`s, `RetentionCluster`, `TlsClientsSuite`, `ProcessFaultsIT`, `ProxyAccessTest`, `OutboxRelayTest`, `ScenarioLauncher`, `PackageDependencyTest` | Yes: new arguments, names and ports |
| `CommitIsDurable`, `RecoveryKeepsDurable`, `ArchiveIsComplete`, `DamageTracker`, `CheckedSubscription`, the simulated network and store | Yes. Rules and faults still apply to each message of a batch |
| `archive-ignores-restore`, `partitioned-proxy-keeps-readers`, `proxy-keeps-old-floor`, `trim-drops-its-token` | Yes: the same faults in changed lines |
| `.ci/run`, `forkCount` | Yes. No step, tag or pattern was removed, and a failed step fails the run. The numbers of executed tests were not compared |

## Code without a finding

- **`SessionTable` (`ccf7ddac`).** Each format has the same candidates for expiry as before, and the same total order. The removed size check followed from the
  remaining one. A deletion still exempts its own session, and `decode` rebuilds both sets.
- **Windows of 32 batches.** The format at the opening entry fixes the size, and the session's image stores it. Older nodes and clients skip the field, and its absence means 8.
- **Shared reads.** Filtered, local and bounded subscriptions never join. A borrower leaves at a gap or at another leader epoch id.
- **Retained stripes and backups.** They end with their `FollowedLog`, and the receiver verifies each message's history and merges only consecutive offsets.
  The scheduler's trials only choose sources; that class was not read in detail.

## Addition

Another model, which had not written them either, read two changes that the reviews did not name. `StorageFixture` is as strict: it has renamed options and three new accessors.
All nine cases of `WriteAheadLogTest` remain by name in `SharedSegmentsTest` or `WalReplayTest`; their bodies were not compared again.
