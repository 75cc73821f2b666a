# Open work

What is unfinished, unexplained or next, as of `1ab83c30`. Disk format 4 is the only new version of release 0.4.0, and is not released yet.
[Known issues](../docs/known-issues.md) lists the open bugs. Of its 84 rows, 13 have no test in CI, including 3 of the 22 losses and wrong answers.
Every group of independent tests still found new bugs, and most of the latest were regressions of fixes.

## First: losses and wrong answers with a fix left to try

| Bug | Next |
| --- | --- |
| [`archive retire` takes a drill for the successor](bugs/archive/retirement-takes-drill-for-successor.md) if no log has grown | Let the operator name the successor. Two fixes that infer it each left a case, and one caused a [false refusal](bugs/archive/retirement-takes-successor-for-drill.md) |
| [kafkajs stores a send twice](bugs/kafka/kafkajs-caches-probe.md) if its first key follows a probe | Remove the probe, and accept slow or failing repetitions of equal records |
| A Kafka member that loses its connection [overlaps with its successor](bugs/kafka/member-overlaps-after-lost-connection.md) | Store the consumers' epochs in the catalog, and then accept a former coordinator's commits |
| A member that joins in the background [undoes a rewind after a seek](bugs/kafka/rebalance-repeats-records-before-rewind.md), or [commits a deleted log's offset](bugs/kafka/member-commits-offset-of-deleted-log.md) | Refuse until an operator confirms. Both were rejected for their cost, and not built |
| `acks=0` is reordered across brokers | [One attempt](bugs/kafka/acks-zero-reordered-after-move.md) caused four regressions, and was undone |
| A restored floor lacks its snapshot after a long first upload | One test saw this once without a fault. `FloorSnapshots` may drop its required index after the first partial commit |

The other rows of that table are the rest of a fix, or concern releases before 0.4.0. A [refused restore that hides grants](bugs/archive/refused-restore-omits-grants.md) is a regression with a simple fix.

## Promises that gained a condition

Each should be restored or confirmed as a limit. Reviews [303](reviews/303-changed-tests.md), [331](reviews/331-changed-tests.md) and [341](reviews/341-changed-tests.md) list them. The exception for drained nodes is
now a known issue instead. These conditions of the first review remain:

- An archive forks once half of the voters lose their markers. A Kafka lookup ignores a cut record whose timestamp is over an hour later.
- Only kafka-clients and librdkafka 2.14 or later read from their rack. aiokafka on an idle log needs `consumer resume` after a rewind.
- Without the metadata log's majority, only `admin-users` can administer a log. Kafka producers are forgotten early on a node that is short of heap.

## Tried and undone

| Attempt | Why |
| --- | --- |
| Ordering `acks=0` across brokers | One stopped follower reordered or dropped records |
| A limit on the commands of a full log's holder | It locked out the real holder |
| Stopping a follower with a small heap | It could cost a majority |
| Withholding a full partition from a Kafka group | The group never freed it |
| Reading shards without partition 0 | Two instances held one shard |
| Deferring a partition of a read from the floor or a checkpoint | It skipped records |
| Accepting a store without its newest object | It lost records |
| Accepting the commits of a former coordinator's members | A replaced member moved a native instance's checkpoint |
| Matching a join of librdkafka to a stored member | Two members of one host overlapped |
| Recognizing a replaced librdkafka member on a new connection | Healthy members got error 44 after a change of coordinator |
| Two ways to replace kafkajs's cached probe | [Duplicates remained](bugs/kafka/kafkajs-caches-probe.md), and healthy sends failed |

[Commands behind a retained record](bugs/cluster/plain-use-stops-log.md) cannot be cut, and a full log on full disks refuses a first snapshot above its quota (entry 234).

## Not done

- **`KafkaFaultsSuite` can fail CI.** [librdkafka reports error 14](bugs/kafka/librdkafka-fails-offset-fetch-in-outage.md) if an outage follows its assignment. That happened once, on an overloaded machine. `UnavailablePartitionIT` has single calls with a timeout of 4 s.
- **Runs on the final code:** all mutants, the campaign, the controls of the external scripts, and the promise check's modes with many clients and wrong clocks.
- **`mvn verify` was not timed on two idle cores.** It took 11:42 on two busy ones, against a limit of 10. Tagging more suites `long` then cut its CPU time by 25% ([340](reviews/340-health-of-the-tests.md)).
- **Weaker tests:** four of review 331, and three of review 341. Seed 37587 passes because the campaign finishes the upgrade, not by a fix. The exception in `ArchiveIsComplete` should require that the last root is inherited.
  Five classes on limited links pass only with some seeds ([299](reviews/299-seeds-of-the-link-tests.md)). Several new tests were never run without their fix, and not all on real processes were repeated five times.
- **Rows without any attempt in code:** most of "Kafka clients" (decision 320 argues from the clients' source), most of "Restores", the full store, the pin of a killed restore, the disk quota, readers beyond a proxy's cache,
  and the rows on drained nodes, `ok-to-stop`, frequent elections, unreadable decision pages, unclosed sessions and concurrent grants.
- **Coverage.** No node ran with 20,000 connections or 256 read replicas ([325](measurements/325-remaining-limits.md)). `fault-tests/run-oversized-upgrade` is not in CI. Nobody has run `many-logs` at its full rate, whose row in
  `docs/performance.md` predates the fix of that benchmark, or the full job with TLS and faults. NFS, directory buckets and lifecycle rules are only documented.

## Leads of independent tests, not run

- aiokafka with automatic commits once stopped on a busy log after a rewind and a restart. An eager librdkafka group stalled for 102 s under repeated transfers, and a member kept an empty assignment after its log was created again.
  One oversized record in a kafkajs send may leave its producer failing with error 87. A kafkajs producer that names partitions without keys can still cache a probe.
- `read --consumer` with a filter may replace the registered filter instead of narrowing it. A `local` sharded consumer may fail on a lagging replica. Two concurrent `InheritPolicy` commands may drop a declaration.
- With one bootstrap address whose node is cut off, administrative commands get `NO_QUORUM`. A proxy served a revoked reader for about 4 s while a node was cut off. `ok-to-stop` may count an idle voter whose disk is full.
- After a disk restore, `cluster restore` may revive logs of the discarded history. It says that it skips a partitioned log that it restores. A restored log that is deleted and created again may lose its Kafka suspension.
  `log restore` reserves no offsets of a deleted predecessor. Retiring by cluster id may hit both sites if a copy runs on a former host. A log with a lost partition and a consumer can be deleted only after an eviction.
- A slow follower may throttle uploads. A check of restores once ended with one request pending.

## Checks

Most ran at a load of 60 to 290 on 32 cores.

| Check | Commit | Result |
| --- | --- | --- |
| `.ci/run` | `6d775c5f` | **Failed** once in `ConsumerContractTest`, by [a bug](bugs/interfaces/unannounced-proxy-ends-http-reader.md) that is fixed, and passed once |
| `.ci/run` | `b48f7265` | **Failed** in a script that shows the open [reordering of `acks=0`](bugs/kafka/acks-zero-reordered-after-link-stall.md). It is now an expected failure |
| `.ci/run` | `2570802f` | **Failed** in `KafkaFaultsSuite`; see above |
| `.ci/run` | `1ab83c30` | Maven's part and the browser test passed. **The run was not awaited to its end.** Its scripts passed separately at `2570802f`, the regressions four times; `check-install` passed at `b48f7265` |
| Soak of an hour, seed 41 | `2570802f` | **Failed:** [a replica stayed in recovery](bugs/cluster/replica-stays-recovering-in-soak.md) in one of 44 rounds, and one node's direct memory grew |
| The 249 external scripts | `2570802f` | 242, with all 92 of this release's bugs but `payments-revenue-wrong-after-restore`, which failed its setup and passed when repeated. Four are known not to apply, one lacked aiokafka, and `wal-duplicates-hide-durable-entries` fails its setup on 0.3.0 too |
| Campaign, seeds 50,001 to 60,000 | `68e39e36` | 9,999. Seed 51758 showed [an error of the checker](bugs/archive/checker-expects-manifest-of-fork.md) |
| Promise check: partitioned logs, quotas, upgrade from 0.3.0 | `2570802f` | Passed. The upgrade's static logs differ in the consumers' Kafka suspensions and tokens, which its power losses of all nodes explain |
| Promise check: restores | `2570802f` | Passed, with a copy that runs `log resume-kafka`, restarts the Kafka members, and restores the last instance. Unchanged, it fails for lack of those steps |
| Promise check: a local cluster, and overlapping faults | `2570802f` | **Both missed the deadline of 15 s for a recovery,** with 18 to 49 s at a load above 140, and 11 requests for idle logs were late. The other checks of those histories passed. The same seeds passed at a load below 90 |
| `run-faults local --seed 10 --duration 2m`; `run-upgrade`; the Kafka ecosystem | `2570802f` | Passed |
| Promise check: features, seeds 412 to 414 | `68e39e36` | **Two passed.** Seed 413, like 404 before, got `INVALID_ARGUMENT` for a read from one node whose replica had moved. Release 0.3.0 answers the same and the manual says so, but the check rejects it |
| Promise check: many clients; wrong clocks | `22697ddb` | Passed; only `time_lookup` failed, as its manual expects within the tolerance of 5 s |

## Next: the main job

The full job verified for ten minutes at 60,000/s. **It has never held 150,000/s for that long.** In this order:

1. **A proxy whose readers are all behind should take only its own slots of the live stream.** Its host now needs the stream twice, so those readers never return at 100 MB/s or more.
2. **Forward in blocks.** Beyond the replicas' caches each proxy's slots cost a scan of the whole stream, and all proxies fall to about 30 MB/s for good. Until then, reconsider waiting for four late peers
   (entry 211): it took all proxies into that state once.
3. Choose a leader's successor by its processors too, and size the caches from the machine's memory.
4. Measure faults and TLS at the full rate, on machines with dedicated cores if there are any.

| Area | Missed | Next |
| --- | --- | --- |
| Replication between machines | The rate held with each leader, at a p99 of 30 to 181 ms against 50 | The tail follows the hosts' steal |
| Full job on limited links | Append p99 37 ms against 15 | Fewer messages between proxies |
| Overload | Throughput falls by more than 10%, since too many sessions fail together | Let the leader choose them (entry 216) |
| Append path | `stall`, `peak`, `light`, `cost`; the ceiling on tmpfs is not isolated | Entries 221 and 222 |
| Failover | Pause 430 ms, a returning rack 41; `catch-up` was not measured with block stripes | Entries 170 to 172 |
| `fan-out` | Append p99 of 28 and 134 ms | Start no stripes while processors are the limit |
| Many logs and scale | Every row | The CPU time of an isolated record, 14 to 22 ms on five small nodes. The division of space is not incremental (entry 227) |
| Archive | 335 MiB of memory; a cold reader gets 1 GB/s | Pooled direct buffers (entry 197) |

## Unexplained

- With TLS, one run took 44% more CPU time than release 0.2.0, and delivered six times later (entry 222).
- A librdkafka consumer once got no assignment for 90 s. One emulated run with a killed follower had an election.
- Resident memory rose by up to 196 MiB per node in the ten minutes at 60,000/s, and direct memory by 24 MB in the soak.
- One run of `conditions` had a p99 of 436 ms, and one of `stall` 1.3 s. Creating thousands of partitions failed twice on overloaded nodes.

## Structure

- A new wire tag needs a line in `wire-tags.txt`, and a new package a position in `PackageDependencyTest`.
- `client` and `client.internal` still form a cycle.

## Reproduction scripts that need a change

In [review 240](reviews/240-soak-and-promise-check.md), 151 of the 157 external scripts passed at once, six of them with the changes below. Two more passed when repeated, and four are known not to apply.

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

`second-restore-replays-with-later-settings` must first retire the lost site, since a second restore now asks for `--instance`. `deferred-partition-fences-successor` can no longer set up its
case, because a partitioned consumer now needs partition 0 to start.

## Working in parallel

Nine checkouts exhaust 32 cores and 128 GiB, since the simulation's test JVMs have no heap limit. Most changes touch `wire-tags.txt` and `formats.md`, so merge those early. The tests of `examples` run only with `verify`. Run `simulation` with `-Plong`, and the stock clients with `-Pkafka-clients`, before a merge.
