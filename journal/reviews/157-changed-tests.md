# 157: Changed tests, conditions, shards and fair overload

A model that had not written these changes reviewed commit `a9b84152` by reading. It ran nothing, so **no finding is confirmed by a run**.

## Findings in the code

1. **A shard can restore another team's snapshot.** `SnapshotKindCheck` checks the kind in the request, and `ShardCommands` adds the suffix
   afterwards. Two teams that each register 16 shards with the kind `balances` both pass, because no consumer declares `balances` itself. Both then
   declare `balances.0-of-16`, and the second restores the first one's state. The check and its digest of declarers must cover the stored kinds.
2. **An instance that outlives a change of the shard count can skip records.** `ShardedConsumer` reads the count once, reopens a fenced shard without
   comparing it, and filters by the old count. `ShardCoordinator` accepts different counts in one group. After a consumer of 8 shards is unregistered
   and registered with 4, an instance that was idle meanwhile reads shard 0 of 8 and checkpoints shard 0 of 4. It must fail if an opened shard has another count.
3. **Registering one evicted shard by its own name stores the kind without a suffix.** `ShardedProjectionRunner` adds the suffix itself; other callers must too.
4. **A command on all shards checks its precondition on the first only.** `Preconditions` forces the others and discards their responses.

No defect was found in `ConditionChecker`, the key table and its loader, stored refusals, `BatchFilter`, `ProposalQueue`, `CommitWindow` or `BatchSender`.

## Changed tests

| Test | Verdict | Reason |
| --- | --- | --- |
| `LimitedBandwidthTest` | **Weaker** | The system missed a p99 of 25 ms during a catch-up, and the limit was removed. The expected failure uses the maximum instead of p99, so it can still pass once the original limit is met. The README's "about a second" is not asserted |
| `RackRelayTest` | **Weaker** | `relaysOnlyAfterLinksWereCongested` has a stricter successor in `LimitedBandwidthTest`. But both remaining `Auto` cases look 6 s after the congestion, so they now show a return to direct sends, and no longer that relaying never began |
| `LeaderTest` to `RoutePlannerTest` | **Weaker** in part | Two cases are as strict and four are new. `resendsDirectlyIfNoOtherFollowerCanRelay` and the assertion of a direct first run are gone. Only `RackRelayTest` covers the former, by latency |
| `FollowerTest` | Stricter | Three new cases; the changed receipts are still compared exactly. `f3c599b9` only adds to existing tests |
| `MalformedInputTest` | As strict | It skips only progress reports, and checks the same failure |
| `HostileRequestGenerator` | As strict | Only the new field `headerValues` is exempt from maps of settings |
| `ReadsAreCommitted`, `FilteredReader` | As strict without a filter, **weaker** with one | Only offsets and values are compared: not keys, headers or timestamps. Nothing checks that consecutive ranges adjoin, and every failure is ignored |
| `SimulationRun` | Stricter | It adds actors. Archives and proxies share `seed % 11 < 3`, so an archive never runs without proxies, nor proxies without an archive in a cluster that starts at the current format |
| `Recorder` | Stricter checks, **narrower** coverage | Every local fault run now sets `key-conditions=true`, so none covers the default |
| `CheckedSubscription` | Stricter | It checks each batch's offset and checksum. Half the subscriptions are striped, and the new draws change each seed's schedule |
| `FanOutTest` | Stricter | Five new cases and one new expected failure; no assertion is lost |
| `DirectoryTrees.copyWhenUnchanged` | As strict | It retries only if names or sizes changed. It misses a write in place, and has no retry limit |
| `HistoryChecker` with its test, `RecordCommandsTest`, `ProcessFaultsIT`, `LocalRun` | Stricter | Additions only |
| Dependency tests, `RetentionIT`, `TestCluster`, `wire-tags.txt` | As strict | New modules, layers and tags, and renames; no existing order or number changes |
| Move of the disk tests to `storage` | As strict | All 15 files are identical |
| Split of `SimulatedNode` | As strict | `DamageTracker` has the same rules |
| `ReplicaStoreTest` | As strict for the remaining keys | The cases were removed with `Key.TIME` itself. The first retained entry is now read by index |

## Not covered

The HTTP and command-line paths of atomic appends, `AppendBuffer`, the encoding of refusals, `ShardMembership`, and the tests of the timestamp index.
