# Open work

What is unfinished, unexplained or next, as of `c492e6f9`. Disk format 4 is the only new version of release 0.4.0, and is not released yet. The Maven version is still 0.3.0.
[Known issues](../docs/known-issues.md) lists the open bugs. Of its 76 rows, 28 have no test: 4 of the 21 losses and wrong answers, and 12 of the 17 on load.

## First: losses and wrong answers with a fix left to try

| Bug | Next |
| --- | --- |
| After a restore of format 3, a restart before the raise ends the suspension of rights and of Kafka reads. `access confirm` is refused until the raise | [Store the restore on the node](bugs/restores/gaps-after-restores.md) |
| `log delete` removes an unlisted partition whose absent voter joined after the backup | The same entry |
| A token of a whole log cannot verify a part of its partitions, and one of partition 0 notices no opening elsewhere | Commit the change once in partition 0, and let the servers finish it ([entry](bugs/consumers/token-of-first-partition-covers-others.md)) |
| Dead letters with another client id are lost if their queue exists | Hold the sink's checkpoint after a refusal |
| Kafka Streams can store a retry twice; kafkajs can with a timeout below 0.8 s, and undo a rewind with mixed commits | Each is the rest of a fix; no further attempt was made |
| A member that loses its connection in a batch overlaps with its successor; `acks=0` is reordered across brokers | Wait for its poll interval; fence by client, not by connection |
| A restore to the end can lack the floor's snapshot; a retired instance's backup races a sweep | Let a cut wait for the upload of its snapshot; pin before the first read |
| A lookup by time skips cut records behind a future timestamp | Keep more than one timestamp of the cut records |

The other rows of that table concern releases before 0.4.0, or restores that look like a power loss.

## Promises that gained a condition

Each should be restored or confirmed as a limit. [Review 303](reviews/303-changed-tests.md) has the details.

- Kafka Streams is exempt from the single storage of a retry, and a Kafka lookup ignores a cut record whose timestamp is over an hour later.
- An archive forks once half of the voters lose their markers, instead of all. That is the price of telling a rehearsal on a former host from its original.
- A node that is short of heap refuses sessions, which takes `session expire` to end, and forgets Kafka producers early.
- Only kafka-clients and librdkafka 2.14 or later read from their rack ([decision 282](decisions/282-limits-of-kafka-consumers.md)). aiokafka on an idle log needs `consumer resume` after a rewind.
- A log that had 1,024 unregistered names before format 4 [suspends every new `assign` reader](bugs/kafka/upgrade-suspends-every-new-consumer.md).
- The checkpoint of an instance that has joined returns although a full log has refused it.
- Without the metadata log's majority, only `admin-users` can administer a log.
- The manual's contradictions on clocks, hash collisions, three HTTP settings, `cleanup.policy=compact` and recreated logs were settled by naming the exception.

## Not done

- **Tests that became weaker** (review 303). `FairOverloadTest` got a capacity that was chosen after three others failed, so its threshold is untested. Two cases of `RestoredRightsTest` went from three nodes to one
  after a failure in five runs, so the suspension on followers is untested.
- **Tests that may hide a bug.** Five classes on limited links still pass only with some seeds; [review 299](reviews/299-seeds-of-the-link-tests.md) found no wrong answer in 100. `SharedReadTest` failed when a message grew by
  8 bytes. `PausedReadersTest` passes without its fix. Seed 833 of the archive campaign waits for `trust-disks`, which the campaign never runs.
- **Possible flakes.** `RecordingClientIT` has single calls with a timeout of 2 s. `ArchiveFaultsIT` and `ProcessFaultsIT` fail with no cut if their shards are [never opened](bugs/consumers/shard-held-twice.md).
  Few new tests on real processes were repeated five times. `ConsumerContractTest` takes about five minutes.
- **Fixes that no independent test has seen:** the archive's changes after `b529bbaf` (the floor of a fork, end marks in batches, the check of the last root), the last rule for kafkajs's timestamps, the check of a
  registration's digest, the converted batches of 0.1.0, and reads of deleted records through a proxy or Kafka.
- **Rows without any attempt:** the producers' rows of "Kafka clients", three rows of "Restores", a smaller heap, [evictions on disks with room](bugs/retention/evictions-on-disks-with-room.md), and readers beyond a proxy's cache,
  which can stay behind for as long as the load lasts.
- **Coverage.** `fault-tests/run-oversized-upgrade` is not in CI. [Entry 286](measurements/286-default-nodes-at-their-limits.md) lists the limits at which no node ran. Nobody has shown that a proxy's shares of memory fit at once,
  repeated the run in which a late budget gave `DISK_FULL`, run `many-logs` at its full rate, or the full job with TLS and faults. NFS, directory buckets and lifecycle rules are only documented.
- **Runs on the final code:** the soak, 10,000 seeds, all mutants, every mode of the promise check, and the Kafka ecosystem.
- **`mvn verify` takes 12 min 2 s on two cores,** against a limit of 10. That was one run, as root, while other cores were busy. `simulation` takes 197 s, `kafka` 79 and `server` 71. Tag the doubled restore classes `long` first.
- `docs/performance.md` lacks entries [248](measurements/248-last-rows.md), [281](measurements/281-cost-of-format-4.md) and [304](measurements/304-where-the-time-goes.md), and its `many-logs` row predates the fix of that benchmark.

Given up, with a proof or an attempt: [commands behind a retained record](bugs/cluster/plain-use-stops-log.md) cannot be cut, a full log on full disks refuses a first snapshot above its quota (entry 234), and
accepting a store without its newest object lost records, and was undone.

## Leads of independent tests, not run

- Under a read quota one of 64 partitions got nothing for 80 s, where 0.3.0 served each. librdkafka groups resume 20 to 45 s after a long outage. After two rewinds, aiokafka and librdkafka with manual commits stayed on error 44.
- Two concurrent openings of a named partitioned session may fence both. An evicted sharded projection drops its only state at a handover. A Kafka group with the name of a filtered consumer gets all records.
- After `trust-disks` on empty disks, `log delete` and `log restore` once restored the empty fork. `archive retire` refuses after a restore in place, and reported several sites for one upgraded cluster.
- A transient read error counts as damage. An end mark in an older copy of the store is forgotten. Segments with only commands may escape the budget during an outage of the store. A node of 0.3.0 may stall in a repair from upgraded peers,
  and cannot parse the token of a whole log. `trust-disks-after`, and all new archive code on S3, are untested.
- A log raises its format only at its next write, so rules of format 4 may miss idle logs. Repeated `session delete` may exceed a full log's budget.

## Checks that passed

| Check | Commit | Result |
| --- | --- | --- |
| The 92 external scripts of this release's bugs, without their controls | `9ab9e147` | 92 |
| The 157 older external scripts | `9ab9e147` | 151. Five fail on 0.3.0 too. One lacked its client, and passed with it at `c492e6f9` |
| Campaign, seeds 20,001 to 22,000; `run-faults local --seed 8 --duration 2m`; the rolling upgrade from 0.3.0 | `a144adcc` | Passed |
| `.ci/run` in 29 minutes, the demo, the emulated job, and the rolling upgrade from 0.2.0 | `c492e6f9` | Passed |
| Archive campaign, 1,000 seeds | `3af0c656` | 999 |
| Promise check of partitioned logs, seeds 271 to 273 | `b529bbaf` | Passed |
| Promise check of the features, seeds 271 to 273 | `b529bbaf` | **None passed as recorded.** In 271 the two recorders' clocks differed by 5.3 ms, and all checks pass with that removed. 272 and 273 each reject one `INVALID_ARGUMENT` for a read from a node that had no replica any more |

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

Nine checkouts exhaust 32 cores and 128 GiB, since the simulation's test JVMs have no heap limit. Most changes touch `wire-tags.txt` and `formats.md`, so merge those early. Run that module with `-Plong`, and the stock clients with `-Pkafka-clients`, before a merge.
