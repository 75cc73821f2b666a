# Journal

One entry per design decision: the problem, the options, what failed and what was chosen. An entry describes the code
at the time of the decision; [docs/](../docs) describes it today. Entries 01 to 05 record the design study that preceded
the first commit.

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
| [09 Append path tuning](09-append-path-tuning.md) | The baseline, the disk's limits and the tuning trials |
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
| [21 Simulator findings](21-bugs-found-by-simulation.md) | The bugs that the simulator found |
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
| [37 Retention review](37-retention-review.md) | What `explain` got wrong, and a review of changed tests |
| [39 Compression](39-compression.md) | Codecs, their limits, and what they gain on JSON events |
| [40 Fan-out](40-fan-out.md) | The loopback limit, coalesced pushes and `sendfile` |
| [41 Catch-up](41-catch-up.md) | Shared and paced disk reads for readers and replicas that are behind |
| [42 Log size](42-log-size.md) | Restart time and heap against bytes and segment count |
| [46 Membership changes](46-membership-changes.md) | Joint consensus with emptied and old disks |
| [47 Read replicas](47-read-replicas.md) | Feeding read replicas without load on the leader |
| [51 Controller](51-controller.md) | Reports in place of polling, batched creation, and a bounded metadata log |
| [52 Copysets and moves](52-copysets-and-moves.md) | Placement with tens of peers; the rules of repair and rebalancing |
| [53 Probes and idle cost](53-probes-and-idle-cost.md) | Infrequent heartbeats with probes, and what an idle node and a quiet log cost |
| [54 Rack loss timeline](54-rack-loss-timeline.md) | Detection, split votes, and saturation that remains |
| [55 Waking a sleeping leader](55-waking-a-sleeping-leader.md) | A restarted replica asks the node that announced the sleep |
| [57 Idle logs](57-idle-logs.md) | Stopping a replica's clock, and heartbeats per pair of nodes |
| [58 Shared flush](58-shared-flush.md) | A write-ahead log for quiet logs against a flush per log |
| [59 Small footprint](59-small-footprint.md) | Hundreds of nodes on one machine, and the scale benchmark |
| [60 Many logs](60-many-logs-profile.md) | The profile of 500 busy logs, coalescing, and the limit that remains |
| [61 Many logs under overload](61-many-logs-under-overload.md) | A write-ahead log that fell behind, leaders that left equally slow disks, and huge pages |
| [63 Kafka listener](63-kafka-listener.md) | Translating to native messages; producer sessions, groups, and what the real clients did |
| [64 Speed with Kafka clients](64-kafka-client-speed.md) | Longer runs against Kafka, and a profile that found no bottleneck in the listener |
| [68 Identities and rights](68-identities-and-rights.md) | One rights check for three listeners, stale copies and quick refusals |
| [69 The cost of TLS](69-tls-cost.md) | Measured latency and CPU, and encryption off the leader's event loop |
| [73 HTTP listener](73-http-listener.md) | The server, pooled sessions, and the time of appends and reads |
| [74 Metrics and log output](74-metrics-and-log-output.md) | Metrics without cost per log, and what the log left unsaid |
| [75 Web console](75-web-console.md) | Drawing watermarks, 120 consumers and 10,000 logs |
| [78 Planned restarts](78-planned-restarts.md) | Handing over on SIGTERM, and choosing a successor |
| [79 Install and start time](79-install-and-start-time.md) | What following the manual found; where a command's first second goes |
| [80 Start time with TLS](80-tls-start-time.md) | A signed jar, a key store in memory, and initialization on several threads |
| [81 Running the manual](81-running-the-manual.md) | Overtaken HTTP requests of a session, and the caveats that remain |
| [82 Class archive and caveats](82-class-archive-and-caveats.md) | The start time of every command; checkpoints behind a pipe, HTTP/1.0 streams and Kafka rewinds |
| [83 1,000 nodes](83-thousand-nodes.md) | A fair baseline, the rates that small machines allow, and two series of runs |
| [84 Aligned timers](84-aligned-timers.md) | Heartbeats and ticks that share wakeups |
| [85 Controller admission](85-controller-admission.md) | Three bursts that deposed the controller |
| [86 Overload after a rack's loss](86-overload-after-rack-loss.md) | The accept backlog, and polling for a leader |
| [87 Campaigns after membership changes](87-campaign-after-membership.md) | Seven causes of failing seeds, and backoff for pre-votes |
| [88 Election storm](88-election-storm.md) | Late votes, leaders that stepped down under overload, and a starved controller |
| [90 Second check](90-second-check.md) | Two losses in the write-ahead log's replay; fault runs with sleeping logs, moves and separate machines |
| [91 Strictness review](91-strictness-review.md) | Which changes to tests and invariants made them weaker, and what was tightened |
| [92 Second speed pass](92-second-speed-pass.md) | New workloads, segment starts in the slowest 2%, and smaller batches |
| [93 Comparison runs](93-comparison-runs.md) | Kafka beside light, fan-out, failover and catch-up; two failover goals missed on another guest |
| [95 Assumptions review](95-assumptions-review.md) | Netty, the JDK, Linux and Kafka against their sources; five mismatches |
| [96 Design review](96-design-review.md) | Classes that were split, code that was removed, and what was left |
| [97 Soak](97-soak.md) | A reader that stopped forever, ports in the ephemeral range, and freed memory in glibc's arenas |
| [98 Separate machines again](98-separate-machines-again.md) | The relay switched too early, but the limit is the leader's machine and one stream |
| [99 Final check](99-final-check.md) | Fault runs with native, Kafka and HTTP clients, two delays in recovery, and one failing seed |
