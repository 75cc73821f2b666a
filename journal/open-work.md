# Open work

What is unfinished, unexplained or next, as of `3a61536d`. Disk format 3 is the only new version of release 0.3.0, and is not released yet. [Known issues](../docs/known-issues.md) lists the open bugs;
many of its rows have no test.

## First: put these into the manual

They were measured after its last change ([entry 207](measurements/207-full-job-for-ten-minutes.md), [entry 248](measurements/248-last-rows.md)).

- `docs/performance.md`: replication with each leader, TLS at 60,000/s, a paused and a killed leader at 150,000/s, and entry 248.
- `docs/known-issues.md` lacks two rows. A starved successor made a leader's pause cost 3.9 s. A run of the full job with TLS and faults gave no result, for an unknown reason.
- **`mvn verify` takes 11 min 45 s on two cores,** over its limit of ten. Tag the four slowest classes as `long`.

## Correctness

| Item | State |
| --- | --- |
| A Kafka reader with `assign` skips records after a restore | Given up, with an attempt and a [proof](bugs/kafka/kafka-topic-ids-miss-restore.md) |
| A token misses a restore that looks like a power loss, after a wrong clock and 256 leaderships | Given up; recorded restores are fixed |
| A read without a token after the restore of a copy taken under load | Fixed in the simulator, [except for one window](decisions/246-restored-offset.md#limits). Repeat the real run of review 240 that found it |
| Commands behind a retained record cannot be cut | Given up, with a [proof](bugs/cluster/plain-use-stops-log.md) |
| A full log on full disks refuses a first snapshot above its quota | Given up in entry 234; an archive or `--uri` frees the log |
| `ClientContext` keeps the routes of deleted logs | A row and a test |
| `many-logs` ended as `incomplete` in three runs | The cause and the violation counts [were not kept](measurements/228-many-logs-on-tmpfs.md). Repeat it against `46cc8422` |

**The soak of an hour ran on earlier code,** before quotas, the console's history, block stripes, the handover of starved leaders and grouped appends. Repeat it with `fault-tests/run-soak`, and the external scripts too.
Its direct memory rose by 12 MB, which is unexplained.

Not covered by a test: a cycle among proxies on real processes; quotas in the history checker; the console's history in the simulator; enlarged segments in campaigns. `PausedReadersTest` also passes without its fix.
`LimitedBandwidthTest`, `PausedHostRoutingTest`, `ProxyRecoveryTest`, `StripedReadTest`, `SharedReadTest` and `RackRelayTest` pass with their seeds, but not with every schedule.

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

## Working in parallel

Nine checkouts exhaust 32 cores and 128 GiB, since the simulation's test JVMs have no heap limit. Run that module with `-Plong`, and the stock clients with `-Pkafka-clients`, before a merge.
