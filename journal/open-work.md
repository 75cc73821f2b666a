# Open work

What is unfinished, unexplained or next, as of `a9b84152`. Disk format 3 is the only new version of release 0.3.0, and is not released yet.

## Correctness, first

| Item | State |
| --- | --- |
| An interrupted registration on a partitioned log leaves partitions that can be cut | Reproduced ([review](reviews/README.md), 154). Each partition must learn the log's consumers before a cut. No fix was tried |
| A sharded consumer's instance keeps its shard count after a new registration, and can checkpoint past unread records | [By reading](reviews/157-changed-tests.md); no row or test. Compare the count after `OpenConsumer` |
| Two teams' sharded consumers can declare one snapshot kind, and restore each other's state | The same. `SnapshotKindCheck` sees the kind without its shard suffix |
| `cluster restore` brings deleted logs back | Reproduced (review 156). Mark the deletion in the manifest |
| An archive store that is swapped before the first commit, or between the leader's check and the commit | By reading; no row or test |
| A filtered HTTP consumer without matches holds the floor; HTTP and dry runs reject a sharded consumer's name | Known-issue rows without tests |
| A Kafka reader with `assign` skips records after a restore | Given up, with an attempt and a [proof](bugs/kafka/kafka-topic-ids-miss-restore.md) |
| A token misses a restore that looks like a power loss, after a wrong clock and 256 leaderships | Given up; recorded restores are fixed |
| Commands behind a retained record cannot be cut | Given up, with a [proof](bugs/cluster/plain-use-stops-log.md), a row and a test |

**No independent test on real processes yet:** the route planner and the control connection, fair overload, the append path's changes, conditional appends,
filters and sharded consumers. The command-line options of the last three have never run, and neither has a lease's expiry. `FiltersAndShardsTest`,
`PartitionedClientsSuite` and the proxies' case of `ProcessFaultsIT` have not had five runs in a row. The mutants have not run together, several new ones
never, and the external reproduction scripts not since `98c7fc7d`.

**Tests that became weaker** are listed in reviews 151, 153, 156 and 157, and must be made as strict again. The worst is `LimitedBandwidthTest`, whose failing
limit on the catch-up's p99 became an expected failure.

Smaller, and without a test:

- Refusal of clients of 0.1.0 is built, but the "zero means unchecked" branches remain for replay and mixed clusters.
- Until a log has format 3, late HTTP evictions, unregistrations and changes of settings pass. A rewind made under 0.2.0 stops refusing
  checkpoints without a token once an instance opens the consumer. Clients of 0.2.0 can read a bare offset above a restore.
- A trusted disk that is killed during its activation can be marked as rolled back. The new order of that write is not in the Spin model,
  and neither is the fix of `isAnnouncedDiscarded`.
- An only founder that is formatted on a new host founds a second cluster. An empty node added to a copy of a cluster can reach the original.
- A discarded replica's kept files do not count toward `disk-capacity`. Capacity ignores a user's disk quota until the first `EDQUOT`.
- librdkafka still ends, with a visible error, on error 59 after a retry on another connection. Sarama hides fetch errors by default.
- `session list` against 0.2.0 reports `NO_QUORUM`. `consumer checkpoint LOG NAME 0` on a re-created log prints offset 0.
- `RELEASE_COMMIT=45135c7 fault-tests/run-upgrade` was not run, and should fail at the end, since format 3 refuses that release's clients.
- After a kill during the creation of the vote table, the next start needs 32 KiB free.
- While a deletion waits, `consumer unregister` without `--partition` works but reports `OUTCOME_UNKNOWN`.
- Above 80% of its budget, a log refuses Kafka commits that change only metadata.
- Campaigns check no timestamp lookups, and have no bandwidth limits, partitions or shards. The history checker lacks the archive, partitions and shards.

## Unexplained

- One of 15 stalls on an existing cluster counted no blocked flush, although acknowledgements stopped.
- One campaign failed `IntactDiskIsNotRolledBack` in seed 1231 near `39924365`, but a clean build of that commit passes it. The suspected
  cause was scripted and fixed.
- One of three runs of `stall` had a p99 of 1.3 s, without an election (entry 150).
- CPU time per election doubles at 1,000 simulated nodes.

## Next: the main job

Replication meets its target on limited links, and holds 150,000/s on separate machines at a p99 of 62 to 98 ms. **The full job does not hold:** it verified in one
of three runs on limited links, and in none on separate machines ([entry 158](measurements/158-full-job.md)).

**Read tier**

1. Proxies do not recover from a lag of seconds. [Entry 155](decisions/155-proxy-recovery.md) has four causes and a reverted partial fix.
   Apply `6d967e5d` again, which verified three of three. Then keep `limit-readers` from starving proxies, and find what holds them at 133 MB/s.
2. A proxy's cache holds 0.65 s at 150 MB/s, and its misses are not shared between proxies. A striped cold read makes each source read the whole range.
3. Without its proxy, a host with eight readers needs eight copies of the stream, which its link cannot carry. Clients in one process could share a subscription.
4. Not built: Kafka readers through a proxy; subscribing again when the log advances without a delivery; cheaper delivered bytes (start with the copy in
   `UpstreamStream.onRecords`); charging a cached chunk once, so that paused readers delay no others.
5. Not measured: any fault with proxies on limited links, 120 readers without proxies, `fan-out` and TLS.

**Replication**

1. On separate machines the rate holds, at six to ten times the probe's p99 ([entry 150](measurements/150-relays-on-separate-machines.md)). Compare
   `rack-relay=rotate`, smaller runs and a larger session window first. Release 0.2.0 and Kafka have not run beside it.
2. A catch-up at the full rate delays appends by up to 1 s in the simulator, and does not yield the disk. Very slow saturated links still cause elections.
3. Not compared: a second copy, split entries, socket buffers. A read replica has one source.
4. The Java client reports `OVERLOADED` only after 27 s by default ([entry 152](decisions/152-fair-overload.md)).

**Append path and failover**

- No target of `stall`, `peak`, `light` or `cost` is met; `ceiling` and BookKeeper were not measured. Next, stagger segment maintenance and deletion across replicas.
- Asynchronous writes were probed, for a gain of 0.07 to 0.15 ms, but not built. Neither were cumulative acknowledgements.
- A killed leader costs 85 to 90 ms, a paused one 420 to 545, and a transfer 57 to 74, which may be a regression; compare `shared-flush=off`.
- Huge pages raise an idle node's memory from about 215 to 290 MiB.

**Many logs**

- Not started: shared segments for quiet logs, one message per node pair, one request per node from a producer, batched votes, and an incremental controller on its
  own event loop. The `many-logs` workload has not run since the election timeout stopped doubling.
- Creating 4,096 partitions takes 29 s on a loaded machine. Idle cost and client memory per partition are unmeasured.

**Archive:** a session's last archived number, archived tokens, expiry of a restore's source objects, and the append p99, memory and cold-read figures.

**Conditions and shards:** the PostgreSQL example, the workload fields, all measurements, joining over HTTP, and one subscription for all shards of a projection.

**Not started:** the console's charts, quotas per user, the manual and the soak.

## Structure

- A new wire tag needs a line in `wire-tags.txt`, and a new package a position in `PackageDependencyTest`.
- `client` and `client.internal` still form a cycle. `pom.xml` still has version 0.1.0-SNAPSHOT, and `conf/cli.classlist` is outdated.
- `mvn verify` has not been timed on two cores with the new tests. `.ci/run` takes over 30 of its 35 minutes; run `fault-tests` in parallel before adding to it.

## Reproduction scripts that need a change

These use an interface that a fix has changed. Each passes with this change, and a second model checked that it is as strict.

| Script | Change |
| --- | --- |
| `recent-barrier-confirms-deleted-log`, `half-deleted-log-blocks-creation` | Send `?log_id=` with the `DELETE` |
| `late-retry-undoes-rewind` | Send the token of `GET position-token?consumer=indexer` with the checkpoints |
| `idle-spares-exceed-capacity` | Send `position_token` with the trim and the settings, and `to` with the trim |
| `http-consumer-not-fenced` | Use `--commit=on-write`; also send the stale token, and expect 409 |
| `cut-off-node-resolves-deleted-log` | Expect offset 1 for the new log's first record |
| `kafka-assign-reader-skips-recreated-log`, and `ManyLogs` of the promise check | Expect the new first offset, or create the log with first offset 0 |
| `read-commit-behind-two-pipes` | Accept the refusal, with the checkpoint at 0 |

## Working in parallel

Nine checkouts take the load above 100 on 32 cores, which makes local runs of the full job useless; give that job the quiet machine first. Static checks before a
merge missed several test failures, so run the simulation module's tests too. The Maven suites finish in about ten minutes when `fault-tests` runs in five groups.
`simulation/run-campaign` lets each JVM take half of the memory, so pass `-Xmx4g` in `TIDEMARK_JAVA_OPTIONS` when several run.
