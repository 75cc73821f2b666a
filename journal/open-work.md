# Open work

What is unfinished, unexplained or next, as of `355f25ac`. Disk format 3 is the only new version of release 0.3.0, and is not released yet.

## First: the tree is behind this journal

**Outside `journal/`, the tree is that of `1d9a658f`,** the last commit that passed `.ci/run`. `a06befec` withdrew the 76 later commits up to `355f25ac`, and `git revert a06befec`
restores them. Everything below, and entries 160 to 206, describe `355f25ac`; some of their links resolve only there. The changes to routing, sessions, catch-up, the controller,
io_uring, Kafka through proxies, shared reads and the proxies' pacing are all among the withdrawn ones.

So are these fixes, whose bugs the present tree has **without a row in the known issues:**

- `archive retire` can remove the only manifest of later records.
- One shard's or a filtered consumer's snapshot permits a cut, and `BELOW_FLOOR` can recommend it for the whole log.
- A refused condition in a reused HTTP session gets 504 instead of 409.
- Opening sessions among 20,000 others deposes every leader.

The reason is `PartitionedClientsSuite`. It failed in both runs of `.ci/run` on the later code, and in one of six runs by itself. On `1d9a658f` it passed seven of seven.

| Failure | What is known |
| --- | --- |
| **45 records that kafkajs had reported as stored were missing,** from four of ten partitions, after a node's restart | Later batches were accepted, so the client had probably skipped a broker. Suspect, by reading: `NodeDirectory.clusterFormat` starts at 1, so `Caller.hasSingleBroker` may be false just after a start. That code is also in `1d9a658f`. A loss on the server is not excluded |
| kafkajs stopped acknowledging its records | Not examined |
| A librdkafka consumer got no assignment within 60 s, while two runs shared the machine | Not examined. The detection of that client's version and the metadata for proxies are new |

On `355f25ac`, `.ci/run` passed every step before that suite. The examples, the console, the installation check and the script suites did not run.

## Correctness

| Item | State |
| --- | --- |
| **Campaign seed 872 makes no progress** | One of 3,000 seeds; no row or test. A replica that started without its state wins a unanimous election with 27 entries, and never sends its followers those that they lack (they reject index 27 with hints 8 and 20). Probably it cannot read them back |
| One fault run failed `DECISIONS_RECORDED` | Probably the recorder's omission of a registration with an unknown outcome, which is fixed. The history was not kept |
| A Kafka reader with `assign` skips records after a restore | Given up, with an attempt and a [proof](bugs/kafka/kafka-topic-ids-miss-restore.md) |
| A token misses a restore that looks like a power loss, after a wrong clock and 256 leaderships | Given up; recorded restores are fixed |
| Commands behind a retained record cannot be cut | Given up, with a [proof](bugs/cluster/plain-use-stops-log.md), a row and a test |
| A full log on full disks refuses a first snapshot above its quota | A row and a test |

**No independent test on real processes yet:** the route planner and control connection, the session window and prompt overload errors, catch-up, batched peer messages, Kafka
through proxies, shared subscriptions, and the flat forwarding. The key that keeps a cluster's copy from sharing reads has no test. The mutants have not run together, and
`slow-peer-keeps-slots` and `proxy-fetches-old-stripes` never. `run-upgrade` last ran before the session window and the batched messages.

**Tests that are weaker than before:** `FailoverCostTest` (3 s above 300 nodes), `FileDamage` (excuses `shared/`), `StorageWorkload`, `AsyncSubscriptionTest` (idle requests), and
the mutant `unknown-activation-discards-replica`. `LimitedBandwidthTest` and `ProxyRecoveryTest` pass with their seed, but not with every other.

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
- Above 80% of its budget, a log refuses Kafka commits that change only metadata.
- Campaigns check no timestamp lookups. In format 3 they run shards and partitions only together with an archive ([review 206](reviews/206-changed-tests.md)).
- The history checker has no partitioned proxy, changed stripe history or cycle. `ProcessFaultsIT` never runs with `key-conditions=false`.
- Re-registered shards show Kafka's `awaits resume`. A deletion that waits for the archive first says "no majority answered".
- 400 paused readers at different offsets exhaust a proxy's direct memory. That and a starved leader have rows without tests.

## Unexplained

- **120 readers on unlimited links without proxies had a delivery p99 of 15 s,** against 18 ms in release 0.2.0, in one run ([entry 205](measurements/205-rows-on-one-machine.md)).
  The limit on readers and shared subscriptions are the suspects. One of three runs of `conditions` had a p99 of 436 ms.
- **Replication on limited links had an append p99 of 17.5 ms instead of 5.9,** in one short run after the session window and the rule for pausing hosts. Bisect it.
- With 500 partitions on 100 machines, the median append takes over 200 ms on idle processors ([entry 162](measurements/162-scale-rows.md)).
- Nine runs of 500 logs on one disk stalled after about 9 GB, also with the former write-ahead log. One eviction delayed an append by 1.4 s, and one `stall` run had a p99 of 1.3 s.
- Creating 4,096 partitions timed out once on a saturated disk; compare it on a quiet machine.
- One of 15 stalls on an existing cluster counted no blocked flush. One campaign failed `IntactDiskIsNotRolledBack` near `39924365`, but a clean build passes it.

## Next: the main job

The full job verified on separate machines for 45 s, and **failed both runs of ten minutes** ([entry 160](measurements/160-full-job-on-machines.md)). In this order:

1. **Stripes of consecutive offsets for cold reads.** Readers that miss their proxy's cache get 15 to 35 MB/s and never return, so the log fills. Hash `offset >>> blockBits`
   instead of the offset, pass `blockBits` in `AssignSlots`, and let `StripeCursor` skip blocks. It should also help the row `catch-up`. Check it against `BackgroundReadLimiter`.
2. **A leader that cannot carry the load must hand over,** or send one copy instead of 1.7. With a healthy leader, replication matches the probe.
3. After a proxy is killed, its readers' delivery grew to 8 s at 80,000/s. Proxies take 0.6 cores at a tenth of the rate; fewer messages are the next step.
4. Measure `faults at peak` and TLS at the full rate, and whether a returning rack catches up since its minimum rate was raised.

| Area | Missed | Next |
| --- | --- | --- |
| Full job on limited links | It verifies, also with every fault, but at an append p99 of 45 to 229 ms against 15 | Fewer messages between proxies |
| Overload | Throughput falls by more than 10%, since refused producers stop | |
| Append path | `stall`, `peak`, `light`, `cost`, `ceiling`; the defaults are no faster than release 0.2.0 | Entries 175 to 179: pacing at a fifth of the round trip, staggered maintenance. Cumulative acknowledgements are not built |
| Failover | Transfer 31 to 69 ms, pause 430, a returning rack 41; `catch-up` | Entries 170 to 172 |
| `fan-out` | Append p99 of 28 and 134 ms | Start no stripes while processors are the limit |
| Many logs | p99 of about 60 ms; a rack's loss takes 13 s | Not built: one producer request per node, a partial catalog per node, an incremental division of space |
| Archive | 335 MiB of memory; a cold reader gets 1 GB/s | Pooled direct buffers (entry 197) |

**Not started:** the console's charts, quotas per user, the manual and the soak. `docs/performance.md` lacks entries 162 and 205.

## Structure

- A new wire tag needs a line in `wire-tags.txt`, and a new package a position in `PackageDependencyTest`.
- `client` and `client.internal` still form a cycle, and `pom.xml` still has version 0.1.0-SNAPSHOT.
- `mvn verify` has not been timed on two cores.

## Reproduction scripts that need a change

On `94188473`, 152 of the 157 external scripts passed, six of them with the changes below. Four are known not to apply. `session-limits-harm-others` needs the withdrawn fix of the sessions.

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

Nine checkouts take the load to 300 on 32 cores. Run the simulation module with `-Plong`, and the stock clients with `-Pkafka-clients`, before a merge: both broke unnoticed. Pass `-Xmx4g` in
`TIDEMARK_JAVA_OPTIONS` when several campaigns run.
