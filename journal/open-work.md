# Open work

What is unfinished, unexplained or next. Disk format 5 is the only new version of release 0.5.0, and is not released yet.
[Known issues](../docs/known-issues.md) lists the open bugs.

## First: losses and wrong answers with a fix left to try

| Bug | Next |
| --- | --- |
| Four restores [still reuse offsets](bugs/restores/offsets-reused-without-markers.md): of a log that was deleted or created after a disk backup, and of two kinds of logs that `cluster restore` fails to name | That entry has the causes and fixes. Each has a script |
| Connect under another client id [loses held records](decisions/450-retriable-refusals.md) when its task stops | **A regression** for a dead letter queue with only its producer's id replaced. It has no test in CI. Accepting every producer without idempotence would close it, and allow duplicates |
| By reading, a tolerant connector skips records after error 29, or 87 and 90 after a restore. `retention explain` suggests `position` for Debezium's schema history | Run them |
| After a site restore, each partition returns to its own last upload, so Streams' totals can be wrong | Return the checkpoints to a time up to which every archive is complete |
| [kafkajs stores a send twice](bugs/kafka/kafkajs-caches-probe.md) if its first key follows a probe | Remove the probe, and accept slow or failing repetitions of equal records |
| A Kafka member that loses its connection [overlaps with its successor](bugs/kafka/member-overlaps-after-lost-connection.md) | Store the consumers' epochs in the catalog, and then accept a former coordinator's commits |
| A member that joins in the background [undoes a rewind after a seek](bugs/kafka/rebalance-repeats-records-before-rewind.md), or [commits a deleted log's offset](bugs/kafka/member-commits-offset-of-deleted-log.md) | Refuse until an operator confirms. Both were rejected for their cost, and not built |
| `acks=0` is reordered across brokers | [One attempt](bugs/kafka/acks-zero-reordered-after-move.md) caused four regressions, and was undone |
| A restored floor lacks its snapshot after a long first upload | One test saw this once without a fault. `FloorSnapshots` may drop its required index after the first partial commit |

## Next, by area

### Reads

- **Not run on separate machines:** TLS, a reader that starts 60 s behind, a killed proxy, follower or rack, 60 and 120 hosts (only in the scheduler's model), and any spill to the cache's disk.
- The emulated job misses its append p99, 33 to 36 ms against 12, and the proxies take 70% of their earlier CPU time instead of half ([411](measurements/411-emulated-job-on-the-block-cache.md)). Each row had one run, and no profile was taken.
  A killed rack's slowest append of 1.8 s is unexplained.
- Readers without a proxy lag more on slow links than with stripes, and were not compared with 0.4.0 on a quiet machine. Filtered, HTTP, Kafka and uncongested readers keep the push subscription, from a replica or a proxy's cache.
- The proxy is not its own module, and uses no `sendfile`. A site receives several copies. A reader that names a new proxy gets no error while the nodes run 0.4.0.
- No test bounds the memory of a proxy with default settings, or reaches the branches of `BacklogFetches` for low memory. A revoked right has a real-process test, and no mutant.

### Appends

- **One of three ten-minute runs of the full job had an append p99 of 203 ms,** against 33 and 36, from slow episodes of several seconds. The cause is unknown ([470](measurements/470-full-job-on-blocks.md#two-runs-on-a-second-set-of-machines)).
- `burst` misses its quiet p99, 112 ms against 100, and the reconnect storm takes 23 s against 10. No real Kafka, HTTP or 0.4.0 producer was measured for its share.
- **Choose a successor by its spare processors and links.** After a paused leader, the slowest machine led, and appends were 1 to 3 s late for 30 s ([470](measurements/470-full-job-on-blocks.md)).
- The median append is 1.6 to 1.9 times the probe's. Its stages were not measured again, and producers that send to a relay were not tried.
- The trials of direct sends are still a timer. `PartitionedSession` ignores its share when it admits records.
- Not run: five times the capacity, 2,000 producers, a hot key and a leader's death in each; `ceiling`; 30 ms between real machines.

### Partitions

- `partition cost` is twice its target, and `many logs` misses its p99 ([433](measurements/433-partition-cost.md)). An entry costs about 0.3 ms, so prototype Raft groups that carry several partitions.
  Eight event loops cost 2.6 cores more than three, and collections of 13 to 17 ms seem to set the p99.
- A tick of 1 ms for one hot log cut its CPU time from 57 to 31 s per million, and raised its p50 from 1.1 to 1.7 ms. It is off.
- Not built: one answer, probe, subscription and checkpoint request per node; placement by bytes; the move from one log to a partitioned one; the console's latest records of a partitioned log.
- Not examined: `DISK_FULL` with hundreds of logs on a small disk, the starved run with 272 elections, and all rows on 40 nodes.

### Restores and sites

- Declared succession (`--successor` on restores, one class for the lineage), a site restored whole, `leader-racks`, and timeouts that follow the round trips. Entries [440](decisions/440-lost-ranges.md) and [441](decisions/441-named-successor-and-missing-logs.md) say how the first two fit.
- No scripted test restores one backup twice with markers that lack the first restore.
- Two histories that start in the same millisecond share their offsets. The campaign found that at seed 43, and exempts only that pair of histories. A second model found that as strict as the promise, but it should also compare their start times, and exempt only that range.

### Kafka

- Keyed snapshots, state machines for groups and producers, DeleteTopics, DeleteGroups, IncrementalAlterConfigs, and the table of frameworks.
- No log setting refuses Connect's default producers. Listing groups still asks every log. Sarama from 1.41 was only emulated.
- Guesses from client ids remain for `adminclient-`, Streams' producers, `sarama` and Connect's two producers.

### Tests and structure

- [Review 483](reviews/483-changed-tests.md) lists the tests that became weaker, and the promises that changed. Each should be restored or confirmed.
- `.ci/run` took 17 minutes on 32 cores with some other load, against an aim of 15. First move Error Prone out of the build.
- `kafkajs-cached-probe-stores-send-twice` now moves both partitions. It showed its bug in three of three runs, and its control passes. A second model found it as strict, and noted that it compares only counts.
- `mvn verify` has no complete run on two cores. On a busy machine it took 13 minutes before the ITs, against a limit of 10.
- Scripts still get three attempts, which `run-tests` reports as a plain `ok`; its summary counts no skipped classes, and an import error in a known issue's script counts as its bug. `acks-zero-reordered-after-link-stall` depends on a race.
- Code for nodes and clients before 0.4.0 is not deleted yet. `client` and `client.internal` still form a cycle, and `RetentionState` is not split.
- Not run on this code: the soak, a campaign of thousands of seeds, all mutants, the promise check, and the external scripts as a whole.
- A new wire tag needs a line in `wire-tags.txt`, and a new package a position in `PackageDependencyTest`.
- Features broke where they met: a field for credit in `Appended` defeated a comparison by equality, so Sarama's unstored records were confirmed. Only the whole suite showed it. Run that as soon as changes combine.

## Promises that gained a condition

Each should be restored or confirmed as a limit. Reviews [303](reviews/303-changed-tests.md), [331](reviews/331-changed-tests.md) and [341](reviews/341-changed-tests.md) list them. These conditions of the first review remain:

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

## Earlier gaps

- **Weaker tests:** four of review 331, and three of review 341. Seed 37587 passes because the campaign finishes the upgrade, not by a fix. The exception in `ArchiveIsComplete` should require that the last root is inherited.
  Five classes on limited links pass only with some seeds ([299](reviews/299-seeds-of-the-link-tests.md)). Several new tests were never run without their fix, and not all on real processes were repeated five times.
- **Rows without any attempt in code:** most of "Kafka clients" (decision 320 argues from the clients' source), most of "Restores", the full store, the pin of a killed restore, the disk quota,
  and the rows on drained nodes, `ok-to-stop`, frequent elections, unreadable decision pages, unclosed sessions and concurrent grants.
- **Coverage.** No node ran with 20,000 connections or 256 read replicas ([325](measurements/325-remaining-limits.md)). `fault-tests/run-oversized-upgrade` is not in CI. NFS, directory buckets and lifecycle rules are only documented.

## Leads of independent tests, not run

- aiokafka with automatic commits once stopped on a busy log after a rewind and a restart. An eager librdkafka group stalled for 102 s under repeated transfers, and a member kept an empty assignment after its log was created again.
  One oversized record in a kafkajs send may leave its producer failing with error 87. A kafkajs producer that names partitions without keys can still cache a probe.
- `read --consumer` with a filter may replace the registered filter instead of narrowing it. A `local` sharded consumer may fail on a lagging replica. Two concurrent `InheritPolicy` commands may drop a declaration.
- With one bootstrap address whose node is cut off, administrative commands get `NO_QUORUM`. A proxy served a revoked reader for about 4 s while a node was cut off. `ok-to-stop` may count an idle voter whose disk is full.
- After a disk restore, `cluster restore` may revive logs of the discarded history. It says that it skips a partitioned log that it restores. A restored log that is deleted and created again may lose its Kafka suspension.
  `log restore` reserves no offsets of a deleted predecessor. Retiring by cluster id may hit both sites if a copy runs on a former host. A log with a lost partition and a consumer can be deleted only after an eviction.
- A slow follower may throttle uploads. A check of restores once ended with one request pending.

## Unexplained

- With TLS, one run took 44% more CPU time than release 0.2.0, and delivered six times later (entry 222).
- A librdkafka consumer once got no assignment for 90 s. One emulated run with a killed follower had an election.
- One node's direct memory grew from 125 to 182 MB in a soak of release 0.4.0.
- Appends twice stopped for 8 to 9 s when two nodes were killed soon after two others had restarted ([482](reviews/482-append-path-test.md)).
- One run of `conditions` had a p99 of 436 ms, and one of `stall` 1.3 s. Creating thousands of partitions failed twice on overloaded nodes.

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

Since lost ranges, these seven fail unchanged. Each passes with this change, which a second model checked:

| Script | Change |
| --- | --- |
| `cluster-restore-revives-revoked-admin`, `restore-drops-current-token` | Add `--allow-missing` |
| `refused-restore-blocks-archive-deletion` | Add `--successor`, and expect the trim to reach `next_offset` instead of 3,000 |
| `power-loss-during-restore-empties-partitions` | Expect one range per partition, from the archived end to `commit_offset` |
| `payments-revenue-wrong-after-restore` | Accept a checkpoint of `next_offset` as well as 4 |
| `old-client-skips-restored-log`, `time-lookup-skips-archive-after-restore` | Expect the first new record at `next_offset` instead of 10 |

Five infer a loss from a reused offset, so they would now **pass although records are gone**, and must read the records instead: `three-restored-disks-lose-records`,
`trusted-old-copy-beats-intact-replica`, `stale-witness`, `replaced-host-returns` and `trusted-empty-disk-wins`. They pass with that change.
`sarama-producer-fails-after-node-kill` must ask Metadata for the broker to kill.
