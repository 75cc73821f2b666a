# Open work

What is unfinished, unexplained or next, as of `01efd9ea`. Disk format 3 is the only new version of release 0.3.0, and is not released yet.

## Correctness, first

| Item | State |
| --- | --- |
| An intact replica is discarded if it alone knows the rejoin of its leader's replacement | Reproduced in `HealthyDiskTest`; no record is lost. No fix was built. Waiting for log matching before the discard looks best, and needs a Spin check ([entry](bugs/restores/restore-checks-harm-healthy-disks.md)) |
| A cut cannot pass commands behind a retained record | Not built. Advancing checkpoints took a log of 1 MiB without a snapshot to 1.2 MiB and `DISK_FULL`. It has no known-issues row or test of its own ([entry](bugs/cluster/plain-use-stops-log.md)) |
| A Kafka reader with `assign` skips records after a restore | Given up, with an attempt and a [proof](bugs/kafka/kafka-topic-ids-miss-restore.md) |
| A token misses a restore that looks like a power loss, after a wrong clock and 256 leaderships | Given up; recorded restores are fixed |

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
- docs/kafka.md must say that librdkafka can report a stored record [without an offset](bugs/kafka/delivery-without-offset-stops-recorder.md).
- The 79 mutants all apply and compile, but were not all run after the restructuring.
- Campaigns do not check the answers of timestamp lookups. Forwarded appends and rotating relays have no mutant.

## Unexplained

- One of 15 stalls on an existing cluster counted no blocked flush, although acknowledgements stopped.
- One campaign failed `IntactDiskIsNotRolledBack` in seed 1231 near `39924365`, but a clean build of that commit passes it. The suspected
  cause was scripted and fixed.

## Next: the main job

`rack-relay=rotate` ([entry](decisions/107-rotating-relays.md)) holds the full append rate on limited links. It is off by default, and
has had no independent test or run with real faults. It still needs:

1. A choice between direct and relayed sends for each run, so that it can be the default and replace `RackRelay`. Direct sends then need
   receipts too. `EntrySender` is still separate from `Replicator`.
2. A connection of its own for reports, receipts, heartbeats and votes.
3. Its tail: the p99 was 4.5, 138 and 40 ms. Record when three disks stall together before blaming the routes.
4. Its constants at ten times the rate, with a round trip of 3 ms. Its timeouts belong in `Timeouts`, and it uses streams on the hot path.
5. Limited link bandwidth in the simulator.

Readers are now the limit: each takes the whole stream over one link. Striped subscriptions come next, then proxies on `RecordSource`.
Fair overload, one leadership policy, the append path, partitions, the archive, conditions, filters and quotas are not started.

## Structure

- A new wire tag needs a line in `wire-tags.txt`, and a new package a position in `PackageDependencyTest`.
- `RaftReplica` is two lines below the limit of 500.
- `client` and `client.internal` still form a cycle, through four public classes. The command-line tests stay in `fault-tests`, because
  they start the packaged server.
- Awake replicas still run a check every 100 ms, and coalescing still doubles the election timeout.
- `server.lookup` reads the replica directly, not through `RecordSource`. The archive must also revisit the callers of `LocalFloor.covers`.
- `pom.xml` still has version 0.1.0-SNAPSHOT.
- The benchmark across machines has run only on one machine and at low rates. Each process keeps 8 bytes per record.
- `mvn verify` was not timed on two cores after this round's new tests.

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

Nine checkouts that each ran the static checks before a merge took the load to 100 on 32 cores. Waiting for the message files, the
changelog and `docs/kafka.md` delayed more merges than any conflict did. `simulation/run-campaign` lets each JVM take half of the memory,
so pass `-Xmx4g` in `TIDEMARK_JAVA_OPTIONS` when several run.
