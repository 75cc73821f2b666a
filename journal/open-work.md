# Open work

What is unfinished, unexplained or next, as of `efd2d15d`. Disk format 4 is the only new version of release 0.4.0, and is not released yet.
[Known issues](../docs/known-issues.md) lists the open bugs. Of its 72 rows, 21 have no test in CI, including 5 of the 15 losses and wrong answers.

## First: losses and wrong answers with a fix left to try

| Bug | Next |
| --- | --- |
| `--confirm-rights` grants a revoked right again | [Three cases](bugs/archive/confirmation-repeats-revoked-grant.md); the first is a few lines |
| A node that is upgraded over ten minutes after a restore accepts revoked rights, while others suspend them | A suspended node appends `SuspendRights` again at the raise |
| `acks=0` is reordered across brokers | [One attempt](bugs/kafka/acks-zero-reordered-after-move.md) caused four regressions, and was undone |
| A Kafka member that loses its connection overlaps with its successor | [Four attempts](bugs/kafka/member-overlaps-after-lost-connection.md) stalled healthy groups for 300 s. Accept a former coordinator's commits instead |
| kafkajs repeats a send after a future event time and a cut | One further duplicate, with past times only, was seen once and not reproduced |
| A log that was cut before it got its archive can be restored without the floor's snapshot | Found by reading; reproduce it |

The other rows of that table are the rest of a fix, or concern releases before 0.4.0.

## Promises that gained a condition

Each should be restored or confirmed as a limit. Reviews [303](reviews/303-changed-tests.md) and [331](reviews/331-changed-tests.md) list them. Since the first, these conditions are gone:
the exemption of Kafka Streams, the lock-out by unclosed sessions, the suspension after 1,024 unregistered names, and a checkpoint that returned although it was refused. These of the first remain:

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

[Commands behind a retained record](bugs/cluster/plain-use-stops-log.md) cannot be cut, and a full log on full disks refuses a first snapshot above its quota (entry 234).

## Not done

- **No whole run of `.ci/run` has passed on this code;** see the checks below. Its parts add up to about 35 minutes, against a limit of 40.
- **Changes that no independent test or review has seen:** `6532ac62`, `2b87f90c`, `8acd736d` and `efd2d15d`. `2b87f90c` removed the case of a new Java client from two tests of `ReplacedGroupTest`, with the behavior.
- **Two of 10,000 seeds fail `Progress`,** and both are known issues. In 37587, markers are lost before format 4, and uploads wait for an upgrade that the run never finishes. In 38783 the last append comes
  2.1 s after a failed upload, probably within its backoff; that the log then recovers was not shown. Neither is fixed. Seed 40129, of 600 more at `efd2d15d`, fails like 38783.
- **Weaker tests:** the five of review 331. Five classes on limited links pass only with some seeds ([299](reviews/299-seeds-of-the-link-tests.md)). No case of `PausedReadersTest` fails without the fix of entry 210.
  Several new tests were never run without their fix, and few on real processes were repeated five times.
- **Possible flakes.** `RecordingClientIT` has single calls with a timeout of 2 s. `ArchiveFaultsIT` and `ProcessFaultsIT` fail with no cut if their shards are [never opened](bugs/consumers/shard-held-twice.md).
- **Rows without any attempt in code:** the table "Kafka clients" (decision 320 argues from the clients' source), three rows of "Restores", four of the archive (decision 290), the disk quota, and readers beyond a proxy's cache.
- **Coverage.** No node ran with 20,000 connections or 256 read replicas ([325](measurements/325-remaining-limits.md)). `fault-tests/run-oversized-upgrade` is not in CI. Nobody has run `many-logs` at its full rate, the full job with TLS and faults,
  or `ok-to-stop` as an independent test. NFS, directory buckets and lifecycle rules are only documented.
- **Runs on the final code:** the soak, all mutants, the other modes of the promise check, and the Kafka ecosystem.
- **`mvn verify` takes 11 min 42 s on two cores,** against a limit of 10. That was one run, while other cores were busy. `simulation` takes 179 s, and the slowest classes are `SimulationRunTest` 27 s, `StoredDataTest` 20 s, `MutantTest` 19 s, `PartitionedClientTest` 12 s.
- `docs/performance.md` lacks the costs of [entry 281](measurements/281-cost-of-format-4.md) and entry [304](measurements/304-where-the-time-goes.md), and its `many-logs` row predates the fix of that benchmark.

## Leads of independent tests, not run

- aiokafka's `commit()` got error 44 after plain transfers. Sarama gets error 87 if its retried batch was cut. A paused Java member crashed with error 44 after its successor allowed a cut.
  An eager librdkafka group stalled for 102 s under repeated transfers. kafkajs and aiokafka members overlapped under rapid kills. A Connect task that started before format 4 never declares its dead letter queue.
- `SuspensionRecovery` counts as done although no peer answered. The raise of the format may forget a `consumer resume`. The receipt of `access confirm` is forgotten after 1,024 changes of rights.
  A restore that returns to an earlier snapshot may give its kind to a former admin. A drill of 0.3.0 that ended before its first manifest may block restores.
- An HTTP `leave` that fails with `DISK_FULL` may release its shards. A name that format 3 forgot stays forgotten once its decision page has expired. `listKnownLogs` once returned a cut-off node's incomplete list.
  A delayed HTTP join may cause a false `NO_QUORUM`. A slow follower may throttle uploads.

## Checks

| Check | Commit | Result |
| --- | --- | --- |
| `.ci/run` | `8dd451a7` | **Failed** in a regression script of `acks=0`, by a fix that was then undone. It took 41 minutes under load |
| `.ci/run` | `70418313` | **Failed** in `ClusterOperationsIT`, by [a race of 0.3.0](bugs/cluster/wait-ends-before-moves.md) that is fixed. The steps after that one passed separately |
| `mvn verify`; the long tests of `server` and `simulation`; `ClusterOperationsIT`, `ProcessFaultsIT`; the demo | `efd2d15d` | Passed |
| The 92 external scripts of this release's bugs | `38cd4f45`; controls `c2ee8606` | 92, and 92 controls |
| The 157 older external scripts | `38cd4f45` | 150, and one more with its client installed. Of the other six, four are known not to apply, one has a race in its setup, and `wal-duplicates-hide-durable-entries` fails its setup on 0.3.0 too |
| Campaign, seeds 30,001 to 40,000 | `b747e46a` | **9,998;** see above |
| `run-faults local --seed 9 --duration 2m`; the rolling upgrade from 0.3.0 | `b747e46a` | Passed |
| Archive campaign, 1,000 seeds | `d461add7` | Passed |
| Soak of an hour; 167 mutants | `c2ee8606` | **One round failed, and one mutant survived** ([330](reviews/330-soak-and-mutants.md)) |
| Promise check of partitioned logs, seeds 381 to 383 | `f837b4e5` | Passed |
| Promise check of the features, seeds 381 to 383 | `f837b4e5` | Two passed. **In 381 one node's disk stayed full.** Its power failed a second after the file that filled it was deleted, which probably brought that file back |

That check also rejects `INVALID_ARGUMENT` for a read from one node whose replica has moved. Release 0.3.0 answers the same, and the manual now says so.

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
