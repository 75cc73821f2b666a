# Open work

What is unfinished, unexplained or next, as of `511cfd45`. Disk format 4 is the only new version of release 0.4.0, and is not released yet. The Maven version is still 0.3.0.
[Known issues](../docs/known-issues.md) lists the open bugs. **Most of its rows still have no test that is expected to fail.**

## First: losses and wrong answers with a fix left to try

| Bug | Next |
| --- | --- |
| kafkajs stores a record without a key twice after a stall of over 10 s; its `commitOffsets()` undoes a rewind | The broker [holds a doubtful batch](bugs/kafka/kafkajs-redistributes-retry.md) for 10 s only. That check also makes a repeated value stall, a regression that was kept |
| Two members process one partition after rare changes of the coordinator | Store the membership, instead of [rebuilding it](bugs/kafka/coordinator-change-assigns-partition-twice.md) |
| `acks=0` records are reordered after a stalled link | Fence the forwarded requests of a closed connection at the leader |
| A deleted log's unlisted partition returns | Record the deletion for all ids. For partition 0 this is a regression of [the fix that permits the deletion](bugs/restores/discarded-first-partition-holds-name.md) |
| A disk restore of the catalog revives rights; a former admin keeps a snapshot kind | Not attempted beyond a manual step |
| A removed archive's end mark is lost; a raised floor lacks a snapshot | Replicate the pending mark; refuse, or keep the snapshot |
| An only founder's `format`, outdated requests below format 3, tokens after a wrong clock, the restored offset's window, compressed batches of 0.1.0, lookups after a clock was ahead | Not attempted |

## Promises that gained a condition

Each should be restored or confirmed as a limit.

- Above a third of the heap, a log forgets answers and anonymous sessions before their stated numbers. With half of direct memory in waiting frames, connections are closed.
- A restore to a time before a cut evicts protected consumers.
- Only kafka-clients and librdkafka 2.14 or later read from their rack. Running librdkafka members need `consumer resume` after a rewind.
- Without the metadata log's majority, only `admin-users` can administer a log.
- The manual's contradictions on clocks, hash collisions, three HTTP settings, `cleanup.policy=compact` and recreated logs were settled by naming the exception.

## Not done

- **Tests that may hide a bug.** `LimitedBandwidthTest`, `PausedHostRoutingTest`, `ProxyRecoveryTest`, `StripedReadTest`, `SharedReadTest` and `RackRelayTest` pass only with their seeds.
  `PausedReadersTest` passes without its fix. `restoreBackups` erases the markers. The recorder's change in review 206, the exception in `EvictionsAreJustified`, and the
  `incomplete` runs of `many-logs` are unexplained.
- **Possible flakes.** `ArchiveFaultsIT` and `ProcessFaultsIT` fail with no cut if their shards are [never opened](bugs/consumers/shard-held-twice.md). `KafkaFaultsSuite` failed once at a
  load of 170, when kafkajs resumed at its old position after a rejoin. `ConsumerContractTest.reportsAnEvictionAndKeepsIt` has a possible race. Few new tests on real processes were repeated five times.
- **Fixes without a test in the repository:** the Kafka broker behind one cut link, aiokafka after an outage, the eviction by a restore on later partitions, the memory permits of filters, and
  the recovery of an oversized batch and checkpoint that 0.3.0 stored. Several of the later tests of the archive and of Kafka were not run without their fixes.
- **Fixes that no independent test has seen:** the last three changes to shard leases, the smaller reads of waiting connections, and the latest gaps closed in forks and recovery. The
  suspension of Kafka reads, dead letters, cut-off admins and the bounds on the heap were only read.
- **Coverage.** The Spin model and the campaigns have no forks or restores of an archive. The consumer contract covers Java on disks, not the command line, HTTP, archives or proxies. Default nodes were not run at every stated limit.
- **Recovery.** The rows found by reasoning are neither reproduced nor refuted. Nobody has checked that late proxies recover after an overload, or repeated the run in which a late budget gave `DISK_FULL`.
  A proxy's bounds still exceed its direct memory. A reader of many partitions [still bursts](../fault-tests/known-issues/partitioned-read-bursts-past-quota.py) past its quota in most runs.
- **Runs on the final code:** the soak, 10,000 seeds, all mutants, the promise checks, the upgrade from 0.2.0, the Kafka ecosystem, and the time of `mvn verify` on two cores. Nine suites were tagged `long` since it took 11 min 45 s.
  The external promise check needs `consumer resume`, `log resume-kafka` and an exact `--instance`.
- `docs/performance.md` lacks entries [207](measurements/207-full-job-for-ten-minutes.md), [248](measurements/248-last-rows.md) and [281](measurements/281-cost-of-format-4.md).
- The client recognizes a wait for the archive and an unlisted partition by the text of a message.

Given up, with a proof or an attempt: [commands behind a retained record](bugs/cluster/plain-use-stops-log.md) cannot be cut, and a full log on full disks refuses a first snapshot above its quota (entry 234).

## Leads of independent tests, not run

- `RepairService` serves repairs without checking whether its own history was discarded. A stale `shared-epochs` file could revive truncated records. A damaged header of the open shared segment may cut all its logs.
- `DecisionLog.recent`, Kafka commit metadata and copied consumer declarations may be unbounded. Repeated `session delete` may exceed a full log's budget.
- `ifEnd(0)` does not take 0 for a recreated log's first offset.
- A damaged manifest of a drill may block even `--instance`. A pin of a killed restore of 0.3.0 may fail every sweep. A sweep can race a fork's pin. A stale copy of the store and a reboot once forked a healthy log.
  `archive retire` may hit a live instance if two sites share a `cluster-id`. The handover from a hung store may take minutes.
- A stale Kafka commit after an eviction and a new registration; a proxy of 0.3.0 that ignores the suspension after a restore; a replaced static member after a change of coordinator; a false error 30 for a group without a log after a restart.

## Checks that passed

| Check | Commit | Result |
| --- | --- | --- |
| The 92 external scripts of this release's bugs | `d8743534` | 91; the quota burst failed |
| The 157 older external scripts | `10f486e9` | 152. Four are known not to pass. `wal-duplicates-hide-durable-entries` fails its setup on 0.3.0 too |
| Campaign, seeds 1 to 2,000; `run-faults local --seed 7 --duration 2m` | `752617e2` | Passed |
| `.ci/run`, the demo, and the emulated full job with proxies | `511cfd45` | Passed |
| Rolling upgrade from 0.3.0 | `d169277c` | Passed |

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
- Resident memory rose by up to 196 MiB per node in the ten minutes at 60,000/s.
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

Nine checkouts exhaust 32 cores and 128 GiB, since the simulation's test JVMs have no heap limit. Run that module with `-Plong`, and the stock clients with `-Pkafka-clients`, before a merge.
