# How other systems separate their watermarks

This entry summarizes the design study made before the first commit, and all its facts and figures come from that study. It read source code and
documentation: Kafka as of October 2024, Redpanda as of December 2024, LogDevice as of October 2020 and the others as of mid-2026. No system was run for it.

## Problem

At 150 MB/s, one 300 ms flush stall leaves 45 MB, or 45,000 records, received but not durable on a replica. A reader that is 6 h behind retains 3.24 TB, and
a replica that was down for 2 h lacks 1.08 TB. A design that uses one position for two purposes loses data at this scale, so we compared where ten systems
distinguish them.

## Findings

| System | What a replica reports | Commit | Visible | Floor |
| --- | --- | --- | --- | --- |
| Kafka | Page cache position | Minimum over in-sync replicas, without fsync | High watermark; a new leader answers with a retryable error until it has caught up | Time and size limits per replica; ignores consumers |
| KRaft | Flushed position | Majority, after a record of the leader's epoch | High watermark | A snapshot |
| Redpanda | Dirty and flushed offsets, separately | Flushed on a majority | Monotonic; may exceed commit with write caching | Bounded by its state machines; ignores consumers |
| BookKeeper and Pulsar | Journal fsync | Contiguous prefix on the acknowledgement quorum | Last add confirmed | Slowest subscription, with a quota that blocks producers or evicts the backlog |
| LogDevice | Selectable; an asynchronous write by default | The sequencer's last known good position | A separately broadcast release point | Trim point; readers get typed gaps |
| etcd | Stable log, distinct from the unstable log | Majority, current term only | Applied index, after ReadIndex | 5,000 entries below the snapshot; watchers get an error |
| TigerBeetle | Synchronous direct write | `commit_max` | `commit_min` | Checkpoint of a fixed ring |
| Aeron Cluster | Recorded position; no fsync by default | Quorum position, capped by the leader's own | Commit | Operator purge |
| NATS JetStream | Received; fsync every 2 minutes by default | Received by a majority | Applied | Limits or consumer acknowledgements |
| PostgreSQL | Write, flush and replay positions, separately | Configurable (not verified in the study) | Replay position | Slowest replication slot as saved on disk; a size limit invalidates the slot |

Kafka, Aeron and NATS acknowledge unflushed data by default. Of the ten, only Pulsar, NATS and PostgreSQL let a reader's position hold the floor. KRaft names
a snapshot in its below-floor response, but only to replicas. None provides the whole contract that we need.

## Decision

| Watermark | Rule | Taken from |
| --- | --- | --- |
| Received | Used for flow control, never counted in a quorum | The separate positions of Redpanda and PostgreSQL |
| Durable | Advanced by a flush completion, which is ignored for entries truncated since its submission | etcd, where a stale completion can match a suffix that was overwritten and then rewritten |
| Commit | Durable on any majority, for an entry of the current term. The leader need not belong to that majority, so its own stall delays nothing | Raft; unlike Aeron, not capped by the leader's position |
| Visible | The applied committed prefix, behind a ReadIndex barrier | etcd, and Kafka's fix for offsets that went backward after a failover |
| Floor | A committed entry, bounded by checkpoints and snapshots. Passing a consumer requires a recorded eviction | PostgreSQL's slots, Pulsar's quota policies and KRaft's response |
