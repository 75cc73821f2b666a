# Decisions

| Entry | Contents |
| --- | --- |
| [01 Main job and target](01-main-job-and-target.md) | Why the metric is append p99 while flushes stall |
| [02 Protocols](02-protocols.md) | Why the native protocol defines the contract, and batches use Kafka's layout |
| [03 Restart rules](03-restart-rules.md) | When a replica whose disk may have been rolled back counts in a quorum |
| [04 Per-log budgets](04-per-log-budgets.md) | Why retention thresholds use replicated budgets, not reported disk usage |
| [05 Watermarks in other systems](05-watermarks-in-other-systems.md) | How ten systems separate received, durable, committed and visible |
| [06 Spin model](06-spin-model.md) | Three findings about the restart rules, and how the search was bounded |
| [07 Node and core structure](07-node-and-core-structure.md) | Why the whole node is deterministic; encoding, segments and sessions |
| [08 Witness](08-witness.md) | Why the witness records content, not a flush counter |
| [10 Build and launcher](10-build-and-launcher.md) | Quick and full builds, and JVM options |
| [11 Transport](11-transport.md) | Copies and system calls per frame on Netty |
| [12 Flush path](12-flush-path.md) | Direct I/O, segment reuse and calls to the C library |
| [13 Recovery](13-recovery.md) | Opening a replica without reading all its segments |
| [14 Testing storage](14-testing-storage.md) | Simulated power loss, planted faults and fuzzing |
| [15 Client failover](15-client-failover.md) | Finding the leader, and when a failed append is definitely absent |
| [16 Cut, evict, refuse](16-cut-evict-refuse.md) | How a log answers appends at 95% of its budget; decision archives |
| [17 Snapshot transfer](17-snapshot-transfer.md) | Replicating stored snapshots, and the cost in append latency |
| [18 Shared space](18-shared-space.md) | Dividing a node's disk among logs |
| [19 Command line](19-command-line.md) | Start-up time, binary values, the local cluster and configuration |
| [20 Benchmark and demo](20-benchmark-and-demo.md) | Load generation, verification and fault injection |
| [22 Simulator design](22-simulator-design.md) | The design of the seeded simulator |
| [23 History checker](23-history-checker.md) | Checking the guarantees from a client's history of real processes |
| [24 Scenarios and mutants](24-scenarios-and-mutants.md) | Scripted fault scenarios, and the planted defects that they must detect |
| [25 Append path](25-append-path.md) | Latency by stage, the CPU roofline, client pipelining and rounds |
| [26 Replication topology](26-replication-topology.md) | Direct sends against relays; one connection against several |
| [27 Runtime choices](27-runtime-choices.md) | G1 and ZGC, polling, io_uring, the page cache |
| [28 Failover time](28-failover-time.md) | What a killed leader and a planned transfer cost |
| [29 Warm-up and standby connections](29-warm-up-and-standby-connections.md) | The timeline of a transfer, and what each change gains |
| [30 Relay after bursts](30-relay-after-bursts.md) | Why every new leader switched to relaying |
| [35 Maintenance backlog](35-maintenance-backlog.md) | Why 60 small logs stalled and refused appends |
| [36 Paced deletion](36-paced-deletion.md) | Deletion and snapshot downloads that stalled the disk |
| [41 Catch-up](41-catch-up.md) | Shared and paced disk reads for readers and replicas that are behind |
| [46 Membership changes](46-membership-changes.md) | Joint consensus with emptied and old disks |
| [47 Read replicas](47-read-replicas.md) | Feeding read replicas without load on the leader |
| [51 Controller](51-controller.md) | Reports in place of polling, batched creation, and a bounded metadata log |
| [52 Copysets and moves](52-copysets-and-moves.md) | Placement with tens of peers; the rules of repair and rebalancing |
| [55 Waking a sleeping leader](55-waking-a-sleeping-leader.md) | A restarted replica asks the node that announced the sleep |
| [57 Idle logs](57-idle-logs.md) | Stopping a replica's clock, and heartbeats per pair of nodes |
| [58 Shared flush](58-shared-flush.md) | A write-ahead log for quiet logs against a flush per log |
| [63 Kafka listener](63-kafka-listener.md) | Translating to native messages; producer sessions, groups, and what the real clients did |
| [68 Identities and rights](68-identities-and-rights.md) | One rights check for three listeners, stale copies and quick refusals |
| [73 HTTP listener](73-http-listener.md) | The server, pooled sessions, and the time of appends and reads |
| [74 Metrics and log output](74-metrics-and-log-output.md) | Metrics without cost per log, and what the log left unsaid |
| [75 Web console](75-web-console.md) | Drawing watermarks, 120 consumers and 10,000 logs |
| [78 Planned restarts](78-planned-restarts.md) | Handing over on SIGTERM, and choosing a successor |
| [82 Class archive and caveats](82-class-archive-and-caveats.md) | The start time of every command; checkpoints behind a pipe, HTTP/1.0 streams and Kafka rewinds |
| [84 Aligned timers](84-aligned-timers.md) | Heartbeats and ticks that share wakeups |
| [85 Controller admission](85-controller-admission.md) | Three bursts that deposed the controller |
| [86 Overload after a rack's loss](86-overload-after-rack-loss.md) | The accept backlog, and polling for a leader |
| [87 Campaigns after membership changes](87-campaign-after-membership.md) | Seven causes of failing seeds, and backoff for pre-votes |
| [88 Election storm](88-election-storm.md) | Late votes, leaders that stepped down under overload, and a starved controller |
| [101 Benchmark across machines](101-benchmark-across-machines.md) | Coordination, verification and clocks of several benchmark processes |
| [102 Packages and names](102-packages-and-names.md) | The scripted move, the former class names, and the message-level tests |
| [103 Package layers](103-package-layers.md) | Node-wide services, and the rules against cycles |
| [104 Record source and request table](104-record-source-and-request-table.md) | The interfaces under reads and requests; pinned wire tags |
| [105 Service deadlines](105-service-deadlines.md) | Timeouts in one type, and deadlines in place of ticks |
| [106 Restart states and test layout](106-restart-states-and-test-layout.md) | A sealed activation state; tests in their modules |
| [107 Rotating relays](107-rotating-relays.md) | Replicating a stream that no single link carries |
| [109 Ahead-of-time cache](109-ahead-of-time-cache.md) | Why it does not replace the warm-up |
| [110 Route planner](110-route-planner.md) | Direct or relayed sends by measured congestion; catch-up from followers |
| [111 Control connection](111-control-connection.md) | Heartbeats and reports that do not wait behind entries |
| [115 Striped subscriptions](115-striped-subscriptions.md) | Reading a stream that no single link carries |
| [116 Forwarding between proxies](116-forwarding-between-proxies.md) | Acyclic trees without coordination, and a fallback that does not overload the replicas |
| [120 Read proxies](120-read-proxies.md) | How a process without a disk keeps the guarantees, and how clients find it |
| [121 Appends before readers](121-reader-egress.md) | A delay-based limit on a node's egress to readers; shared disk reads |
| [125 One leadership policy](125-one-leadership-policy.md) | One failure detector and one successor ranking; slow links or saturation |
| [126 Failover timeline](126-failover-timeline.md) | The milliseconds of a kill, a pause and a transfer; huge pages |
| [127 A node's failure as one event](127-node-failure-as-one-event.md) | Designated successors, shared vote flushes, and leader discovery |
| [136 Partitioned logs](136-partitioned-logs.md) | Addressing, atomic creation and deletion, and compacted topics |
| [130 Append path counts](130-append-path-counts.md) | Counts and limits; asynchronous writes, pacing and codecs; the setting for cost |
| [131 Run to completion](131-run-to-completion.md) | A producer's event loop, and polling |
| [132 Early compilation](132-early-compilation.md) | Why a light load used two cores |
| [133 Cut on a full disk](133-cut-on-a-full-disk.md) | Pacing the deletion after an eviction |
| [140 Snapshot quota](140-snapshot-quota.md) | Space that records cannot use, and max-min fairness between logs |
| [141 Archive](141-archive.md) | Objects, the index tree, the order of manifest and commit, and restores |
| [145 Conditional appends](145-conditional-appends.md) | Stored refusals, and a table of keys that only the leader has |
| [146 Filters and shards](146-filters-and-shards.md) | Sparse batches; a consumer per shard, and leases in memory |
| [152 Fair overload](152-fair-overload.md) | A commit window bounded in time, fair queueing, and a definite error |
| [155 Proxy recovery](155-proxy-recovery.md) | Why a lag of seconds did not end |
| [159 Flat forwarding](159-flat-forwarding.md) | Why one slow link set the rate of all proxies; a limit that is fair by host |
| [161 Slow hosts](161-slow-hosts.md) | Backups, trials and pacing among proxies on uneven machines |
| [185 Partitions inherit before a cut](185-partitions-inherit-before-a-cut.md) | Why an interrupted registration loses nothing |
| [180 Shared segments](180-shared-segments.md) | Writing quiet logs once; epochs, compaction and its limits |
| [181 One message per link](181-one-message-per-link.md) | The profile of 500 logs; batches of peer messages, and skipped turns |
| [182 Producer rounds](182-producer-rounds.md) | One write per node from a client of many logs |
| [195 Store identity and deleted logs](195-store-identity.md) | A marker in the archive's store; archiving a deletion, tokens and session numbers |
| [196 Parallel CI](196-parallel-ci.md) | Test JVMs by core count, and port reservations |
| [197 The archive's figures](197-archive-figures.md) | What the two missed goals probably need |
| [198 Shard safety](198-shard-safety.md) | Stale instances, snapshot kinds and tokens of shards |
| [199 Shards over HTTP](199-shards-over-http.md) | An instance's state in a token; one subscription for a projection's shards |
| [200 Outbox relay](200-outbox-relay.md) | Numbering committed rows, and atomic transactions |
| [190 Cheap deliveries](190-cheap-deliveries.md) | Compilers, messages and shared buffers; cores per GB/s; shared disk reads |
| [191 Shared subscriptions](191-shared-subscriptions.md) | One copy for the readers of a process, and renewing a silent subscription |
| [192 Kafka through proxies](192-kafka-through-proxies.md) | A broker that only answers fetches, and which clients can use it |
| [170 Catch-up on limited links](170-catch-up-on-limited-links.md) | A window that missed a turn's runs, and trials without a spare relay |
| [171 Background reads](171-background-reads.md) | One limit that follows the flush latency |
| [172 Transfer, pause and backlog](172-transfer-pause-and-backlog.md) | Where their milliseconds go |
| [175 Append timeline](175-append-timeline.md) | Ten stages from the p50 to the p99; why the disk is not the tail |
| [176 Async writes](176-async-writes.md) | io_uring on the event loop, and why it is off |
| [177 Paced batches](177-paced-batches.md) | A bound on the wait in the client; tried and not adopted |
| [178 Cost per record](178-cost-per-record.md) | Wakeups against bytes; the interval of `coalescing=always` |
| [186 The controller's event loop](186-controller-event-loop.md) | Its cost at 1,000 nodes, deferred reports, and the size of the catalog |
| [187 Split votes at scale](187-split-votes-at-scale.md) | Why a few of thousands of elections took another timeout |
| [230 The history of a log](230-log-history.md) | Who records the charts' points, and how their memory is bounded |
| [231 Wrong diagnoses in the console](231-console-diagnoses.md) | Stale figures, consumers' trends and the rate after a restart |
| [166 Session window](166-session-window.md) | 32 batches of equal size, in place of one large batch per round trip |
| [167 Prompt overload errors](167-prompt-overload.md) | Telling a sustained excess from a bulk load and from an outage |
| [168 Elections on thin links](168-elections-on-thin-links.md) | An earlier control connection, and a leader that spares its own links |
| [238 The structure of the manual](238-manual-structure.md) | Guide, reference and internals; what left the manual, and how that was checked |
| [225 Segments follow the rate](225-segments-follow-the-rate.md) | The flushes that saturated the disks of 500 partitions |
| [215 Starved leader](215-starved-leader.md) | Timer delays show which voter has processors; why a load that starves every leader stops moving |
| [220 Strict tests of shared segments](220-strict-tests-of-shared-segments.md) | An atomic truncation; damage that cut every log in a file; the stall after 9 GB |
| [233 Quotas per user](233-user-quotas.md) | Holding batches and credit, and telling clients so |
| [234 A first snapshot on full disks](234-first-snapshot-on-full-disks.md) | Why it stays refused, and what frees the log |
| [226 One request per node](226-one-request-per-node.md) | Groups of appends with separate replies, and their small gain |
| [221 Changes switched at random](221-append-path-by-random-switches.md) | Three rounds, deferred responses and a new leader's connections; pacing and cumulative acknowledgements lose; the slowest appends |
| [210 Late readers](210-late-readers.md) | Cursors that merge, stripes of blocks, and a proxy's memory |
| [211 Late proxies](211-late-proxies.md) | Waiting for the fourth-latest peer |
| [212 The standing delay](212-standing-delay.md) | Why the limit on readers starved them on fast links |
| [216 Relays under faults and overload](216-relays-under-faults-and-overload.md) | Dead relays, large entries and trials; why overload still ends too many sessions |
| [246 The restored offset](246-restored-offset.md) | Why it comes from the voters' logs, and not from the leader's end or commit point |
| [250 One history per instance](250-archive-instances.md) | When a log forks its archive, and which instances a restore omits |
| [255 The state has a budget per node](255-state-budget.md) | What a log forgets or refuses when its node is short of heap |
| [270 Rights in the archive](270-archived-rights.md) | Which grants, tokens and quotas a restore selects |
| [282 Limits of Kafka consumers](282-limits-of-kafka-consumers.md) | What no response can change in a client |
| [290 Restores in the campaign and the model](290-archive-campaign.md) | What they cover, and what stays open |
| [294 Rights after a disk restore](294-suspended-rights.md) | Suspended until an operator confirms them |
| [320 Limits of Kafka clients](320-limits-of-kafka-clients.md) | Why the remaining errors and delays stay |
| [401 Blocks, and readers without a proxy](401-blocks.md) | Ranges of the byte position replace stripes |
| [410 The proxies' block cache](410-block-cache.md) | Each host receives a block once, and nobody waits |
| [420 Flow control by credit](420-credit.md) | A backlog waits in its producer |
| [421 Replication windows, and slow links](421-windows-and-slow-links.md) | Windows follow the round trip |
| [422 Storms of handshakes and reconnects](422-handshakes-and-reconnects.md) | A queue, and a budget for probes |
| [430 Rounds per node](430-rounds-per-node.md) | One tick for all busy logs |
| [431 Liveness of busy logs](431-liveness-of-busy-logs.md) | A backlog causes no election |
| [432 Cheap turns](432-cheap-turns.md) | Counts of turns, and compiled codecs |
| [440 Lost ranges](440-lost-ranges.md) | A restore reuses no offset |
| [441 A named successor, and missing logs](441-named-successor-and-missing-logs.md) | Declared instead of inferred |
| [450 Refusals that frameworks retry](450-retriable-refusals.md) | Why Connect is accepted, and others are held |
| [451 Kafka's tools, and unnamed clients](451-kafka-tools-and-unnamed-clients.md) | General rules for six faults |
| [460 One queue for all tests](460-one-test-queue.md) | The schedule of `run-tests` |
