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
| [100 Cost of the fixes](100-cost-of-the-fixes.md) | Alternating runs against release 0.1.0 |

## Bugs

One entry per bug found after release 0.1.0: who found it, how it showed, its cause, its fix and its test.

- [Abandoned uploads reserved half of a budget](bug-abandoned-uploads-accumulate.md)
- [An expired acks=0 producer lost records](bug-acks-zero-producer-expires.md)
- [A voter was ready without the stored snapshots](bug-active-without-snapshot.md)
- [A discarded history that had adopted a higher term won elections](bug-adopted-term-wins.md)
- [Alerts resolved when a log's leader changed](bug-alerts-resolve-on-leader-change.md)
- [Appends were acknowledged behind a log's deletion](bug-append-behind-deletion.md)
- [An append erased acknowledged entries after two failed reads](bug-append-erases-unreadable-block.md)
- [`append` printed no result for a repeated line until more input arrived](bug-append-withholds-duplicate.md)
- [Decision archives of small logs were in no budget](bug-archives-exceed-capacity.md)
- [Blocked log output hung nodes, and a blocked event loop stranded idle logs](bug-blocked-log-output.md)
- [A budget did not grow for a snapshot, and grew in vain for an append](bug-budget-ignores-refused-snapshot.md)
- [The catalog and the rights were not stored again after a full disk](bug-catalog-write-not-retried.md)
- [A returning node filled its own disk](bug-catch-up-fills-disk.md)
- [A renewed certificate without the node's host replaced the working one](bug-certificate-lacks-own-host.md)
- [A checkpoint of a discarded history passed new records](bug-checkpoint-of-discarded-history.md)
- [A checkpoint without an epoch passed unread records silently](bug-checkpoint-without-epoch.md)
- [Closing a client only logged failed records](bug-client-close-hides-failure.md)
- [After a clock error, a disk of a discarded history won elections](bug-clock-error-orders-histories.md)
- [`close()` hid failed records](bug-close-hides-failure.md)
- [Closed standard streams became files of the JVM](bug-closed-standard-streams.md)
- [A codec failure dropped a batch](bug-codec-failure-drops-batch.md)
- [`read --commit` checkpointed records in a socket's buffer](bug-commit-past-socket-buffer.md)
- [Another service's certificate was accepted as the user admin](bug-common-name-grants-admin.md)
- [`NUMBER_CONFLICT` named a later line than the first wrong one](bug-conflict-names-later-line.md)
- [The console showed old state as current](bug-console-shows-stale-state.md)
- [A consumer's epoch repeated after a restore](bug-consumer-epoch-repeats-after-restore.md)
- [A stopped consumer's lag in seconds stayed near 0](bug-consumer-lag-seconds-frozen.md)
- [A cut during a Kafka lookup by time failed it](bug-cut-fails-lookup-by-time.md)
- [A cut-off node gave final answers from its old catalog](bug-cut-off-node-gives-final-answers.md)
- [A sharing log was cut before its budget could grow](bug-cut-precedes-budget.md)
- [A cut's decision named a replica that held every deleted record](bug-decision-names-current-replica.md)
- [Two decommissionings counted on one spare node](bug-decommissions-share-spare.md)
- [Highly compressed batches caused elections](bug-decompression-causes-elections.md)
- [An exception in a deferred validation left its request unanswered](bug-deferred-validation-unanswered.md)
- [After a restore, a deleted log was founded again as an empty one](bug-deleted-log-founded-again.md)
- [A deletion without a leader deleted a log that had moved](bug-deletion-without-leader-deletes-moved-log.md)
- [Idle connections halted nodes](bug-descriptor-limit-halts-nodes.md)
- [A replica kept the snapshots and decision archives of a discarded history](bug-discarded-history-keeps-blobs.md)
- [A disk of a discarded history keeps that history's voters and tombstones](bug-discarded-history-keeps-placement.md)
- [One restored voter returned the records of a discarded history](bug-disk-of-discarded-history.md)
- [The division of space deleted records for claims that were never granted](bug-division-shrinks-in-vain.md)
- [The documented way back to an older release could not work](bug-documented-downgrade.md)
- [A snapshot download did not leave a hung or killed replica](bug-download-stays-on-failed-replica.md)
- [`node drain` and `node moves` gave wrong answers](bug-drain-and-moves-answer-wrongly.md)
- [A drained leader restarted its handover without end](bug-drained-leader-blocks-appends.md)
- [A drained node asked a slow leader for the leadership](bug-drained-node-takes-leadership.md)
- [A duplicate that advertised the real node's address kept running](bug-duplicate-node-keeps-running.md)
- [A record was a "duplicate" of another record under its number](bug-duplicate-of-another-record.md)
- [Skipped numbers were reported as duplicates](bug-duplicate-of-skipped-number.md)
- [Two replicas with one name failed every scrape of their node](bug-equal-names-fail-metrics.md)
- [A record was a "duplicate" of an equal one under another number](bug-equal-record-hides-other-number.md)
- [An upload of the same size as an earlier one did not wait for spare room](bug-equal-size-upload-skips-wait.md)
- [An HTTP thread ended with a NullPointerException](bug-error-line-after-failed-close.md)
- [An Error left a replica running with half-updated state](bug-errors-leave-partial-state.md)
- [`read` sent escape sequences to the terminal](bug-escapes-reach-terminal.md)
- [An evictable consumer caused `DISK_FULL`](bug-evictable-snapshot-holder.md)
- [An evicted consumer failed the description of all Kafka groups](bug-evicted-group-breaks-describe.md)
- [A consumer was evicted while the forecast said never](bug-eviction-without-forecast.md)
- [An export could skip decisions that expired meanwhile](bug-export-skips-expired-decisions.md)
- [A projection that could not start had already changed its consumer](bug-failed-start-changes-consumer.md)
- [The full check left out faults that it had tests for](bug-fault-tests-left-out.md)
- [A Kafka fetch of many small entries closed its connection](bug-fetch-of-small-entries-disconnects.md)
- [A full log had no room for its first snapshot](bug-first-snapshot-has-no-room.md)
- [Declaring a snapshot kind cut another log](bug-first-snapshot-room-cuts-other-log.md)
- [A replica kept the floor of a discarded history](bug-floor-of-discarded-history.md)
- [A stalled disk exhausted direct memory](bug-flush-stall-exhausts-memory.md)
- [`read --follow` ended if it started during an outage](bug-follow-ends-at-timeout.md)
- [Formatting three replaced disks reused an acknowledged offset](bug-formatted-disks-outvote-data.md)
- [Former voters elected a second leader after a restore of the metadata nodes](bug-former-voters-after-metadata-restore.md)
- [A replica on a full disk looked healthy](bug-full-disk-looks-healthy.md)
- [A full log refused to replace the snapshot that held its floor](bug-full-log-refuses-replacement.md)
- [An interrupted deletion stayed half done, and left no decision](bug-half-deleted-log.md)
- [Leadership was handed to faulty or drained nodes](bug-handover-to-faulty-node.md)
- [A backup of hard links was overwritten](bug-hard-links-overwritten.md)
- [A stored history stopped detecting a restore after 256 leaderships](bug-history-check-expires.md)
- [The projection that held a full log could not start](bug-holder-cannot-start.md)
- [HTTP 413 followed a stored prefix](bug-http-413-stores-prefix.md)
- [HTTP appends waited for each other during an outage](bug-http-appends-queue.md)
- [An HTTP checkpoint, an upload or a projection continued across a restore](bug-http-checkpoint-spans-restore.md)
- [HTTP reported a stored record as definitely absent](bug-http-retry-reported-absent.md)
- [A voter with a hung disk counted as healthy and as current](bug-hung-disk-looks-healthy.md)
- [An upgraded log without appends refused Kafka commits](bug-idle-log-keeps-old-format.md)
- [Incomplete requests exhausted memory](bug-incomplete-requests-exhaust-memory.md)
- [Two elections counted as one long isolation](bug-isolation-joins-elections.md)
- [Kafka records with acks=0 were discarded](bug-kafka-acks-zero.md)
- [Kafka clients stayed on a node that could not serve them](bug-kafka-clients-stay-on-cut-off-node.md)
- [A late commit on an unsubscribed log fenced a native consumer](bug-kafka-commit-on-unsubscribed-log.md)
- [After a power loss, a Kafka reader's commits were refused for good](bug-kafka-commit-refused-after-power-loss.md)
- [A Kafka producer with event times could get a batch stored twice](bug-kafka-event-times-duplicate-batch.md)
- [A user with a Kafka group's name on another log could block the group](bug-kafka-group-blocked-by-other-team.md)
- [A new Kafka group skipped cut records](bug-kafka-group-skips-after-cut.md)
- [A user without a grant could block a Kafka group](bug-kafka-group-without-grant.md)
- [A join let a new Kafka group overwrite an operator's registration](bug-kafka-join-adopts-registration.md)
- [A Java member waits 305 s if the coordinator loses power during its join](bug-kafka-join-outlasts-power-loss.md)
- [A commit of kept records let a Kafka reader commit a discarded position](bug-kafka-kept-commit-confirms-history.md)
- [A late Kafka commit undid checkpoints, and fenced the only reader](bug-kafka-late-commit.md)
- [After a power loss, a leader's return refused all commits of a Kafka reader](bug-kafka-leader-return-refuses-commits.md)
- [librdkafka reported unstored records as delivered](bug-kafka-librdkafka-confirms-refused-batch.md)
- [A Kafka lookup by time was approximate, or ended as a timeout](bug-kafka-lookup-approximate.md)
- [A Kafka lookup by time was never answered if a batch could not be decoded](bug-kafka-lookup-never-answered.md)
- [Concurrent lookups by time deposed the leader](bug-kafka-lookups-depose-leader.md)
- [Kafka consumers stopped on names and on missing logs](bug-kafka-names.md)
- [A Kafka reader continued at a position of a deleted log, or of a discarded history](bug-kafka-position-of-discarded-history.md)
- [A Kafka producer could not start](bug-kafka-producer-cannot-start.md)
- [Kafka producers were fenced in ordinary use](bug-kafka-producer-fenced.md)
- [Kafka readers undid an operator's rewind](bug-kafka-reader-undoes-rewind.md)
- [A replaced Kafka reader reconnected, and its commit undid a rewind](bug-kafka-reconnected-reader-undoes-rewind.md)
- [A Kafka reader that had started over got error 44 on an old connection](bug-kafka-returning-reader-refused.md)
- [The sequence wrap accepted a gap](bug-kafka-sequence-wrap.md)
- [A static member of librdkafka ended after a pause of the coordinator](bug-kafka-static-member-fenced.md)
- [The Kafka listener gave outdated or wrong facts](bug-kafka-wrong-answers.md)
- [A kafkajs member stays outside its group, or on a dead replica](bug-kafkajs-consumer-stalls.md)
- [kafkajs ended its process when it left a group](bug-kafkajs-exits-on-leave.md)
- [kafkajs loses a `sendBatch()`, and exits or stalls in `commitOffsets()`](bug-kafkajs-retries.md)
- [The check of a snapshot kind used outdated rights](bug-kind-check-uses-stale-rights.md)
- [A large frame on a slow link looked like silence](bug-large-frame-looks-like-silence.md)
- [A sharing log did not grow for a large record](bug-large-record-not-reported.md)
- [A late or repeated command took effect](bug-late-command-takes-effect.md)
- [A late CreateTopics could take effect](bug-late-create-topics.md)
- [A late HTTP command removed a newer registration](bug-late-http-command.md)
- [A late HTTP deletion removed a new log of the same name](bug-late-http-deletion.md)
- [`log trust-disks` took effect after the command had given up](bug-late-trust-takes-effect.md)
- [A leader that only clients could not reach kept leading](bug-leader-cut-off-from-clients.md)
- [A leader stepped down while its voters caught up](bug-leader-steps-down-during-catch-up.md)
- [A `local` follower stayed on an isolated replica](bug-local-follower-isolated.md)
- [A `local` read returns records of a deleted log](bug-local-read-of-deleted-log.md)
- [A log that was created during an outage stayed down](bug-log-created-during-outage.md)
- [More than 32 HTTP readers with `from` stayed fenced](bug-many-http-readers-stay-fenced.md)
- [A restored or foreign catalog deleted healthy logs](bug-missing-catalog-entry-deletes-log.md)
- [`log move` could report a running or completed move as cancelled](bug-move-reported-as-cancelled.md)
- [After a restore of all nodes, a log that had moved waits for `log trust-disks`](bug-moved-log-waits-after-restore.md)
- [GET /moves answered 403](bug-moves-need-admin.md)
- [A new producer epoch repeated a batch that a paused leader had not answered](bug-new-epoch-repeats-batch-of-former-leader.md)
- [A new producer epoch stored records twice](bug-new-epoch-stores-twice.md)
- [A new Kafka group undid an operator's checkpoint](bug-new-group-undoes-skip.md)
- [Nodes at new addresses never found each other](bug-nodes-miss-new-addresses.md)
- [`read` and `append` failed on non-blocking pipes](bug-non-blocking-pipes.md)
- [The numbers within a batch with gaps were unknown](bug-numbers-of-sparse-batch.md)
- [Readers and projections continued at an offset of another history](bug-offsets-outlive-their-history.md)
- [`node ok-to-stop` counted a voter that only receives](bug-ok-to-stop-counts-silent-voter.md)
- [`node ok-to-stop` counted an idle voter whose disk hung](bug-ok-to-stop-misses-idle-hung-disk.md)
- [One restored node ended the clients of a live log](bug-one-node-denies-live-log.md)
- [A cluster's only founder can answer for a second cluster](bug-only-founder-starts-second-cluster.md)
- [An operator's rewind or checkpoint removed the fence of a restore](bug-operator-move-clears-restore.md)
- [The outbox recipe lost rows with concurrent writers](bug-outbox-row-ids.md)
- [Overload and a missing codec were reported as an outage](bug-overload-and-codec-reported-as-outage.md)
- [Logs were unwritable for long after a rack was paused](bug-paused-rack.md)
- [A power loss or a rewind fenced an HTTP reader for good](bug-power-loss-fences-http-readers.md)
- [A projection of a full log took a power loss for a restore](bug-power-loss-reported-as-restore.md)
- [A Kafka producer stalled on a log that was created again](bug-producer-stalls-on-recreated-log.md)
- [A projection's changed options were ignored](bug-projection-options-ignored.md)
- [A replaced projection took its consumer back](bug-projection-replaced-instance-returns.md)
- [A projection skipped or repeated records in a later run](bug-projection-start-offset.md)
- [A projection missed what happened while it waited for its consumer](bug-projection-takeover.md)
- [A read replica that stopped during its promotion discarded its intact disk](bug-promoted-read-replica-discards-disk.md)
- [A new controller forgot a rack's outage](bug-rack-outage-forgotten.md)
- [An unreadable block halted the node](bug-read-error-halts-node.md)
- [An HTTP reader with `from=floor` stayed fenced](bug-read-from-floor-stays-fenced.md)
- [A read from a future time returned earlier records](bug-read-from-future-time.md)
- [Readers hung after a restore gave the cluster another UUID](bug-reader-hangs-on-other-uuid.md)
- [A reader left a silent replica later after each fault](bug-reader-keeps-long-silence-limit.md)
- [A reader of a log that a restore had discarded hung](bug-reader-of-discarded-log-hangs.md)
- [Slow readers ended nodes](bug-readers-exhaust-memory.md)
- [A killed node without replicas was ready](bug-ready-without-replicas.md)
- [An HTTP read waited 10 s per batch without a majority](bug-recorded-read-delays-stream.md)
- [The fault tests' recorder reported a false violation of real-time order](bug-recorder-times-end-offset-early.md)
- [Records used up the reserve for commands](bug-records-use-command-reserve.md)
- [OffsetFetch returned 0 for a log that was created again](bug-recreated-log-committed-zero.md)
- [One oversized record fenced a Kafka producer on its other logs](bug-refusal-fences-other-log.md)
- [A creation that failed still cut another log](bug-refused-creation-still-cuts.md)
- [A refused snapshot cut another log](bug-refused-snapshot-cuts-other-log.md)
- [A refused upload aborted another client's](bug-refused-upload-aborts-another.md)
- [A second registration removed the fence of a restore](bug-registration-clears-restore.md)
- [A rehearsal of a restore wrote to the original cluster](bug-rehearsal-reaches-original.md)
- [A repair erased neighboring entries without reporting them](bug-repair-erases-neighbor.md)
- [An empty spare node did not replace a dead voter](bug-repair-never-finishes.md)
- [A repair never left a node that had no room for a snapshot](bug-repair-stuck-on-snapshot.md)
- [A retried upload could be published twice](bug-repeated-finish-publishes-twice.md)
- [A replaced host could elect a stale leader](bug-replaced-host-after-unanimous-election.md)
- [A stopped consumer at a replaced snapshot kept a log full](bug-replaced-snapshot-blocks-log.md)
- [Replacements of snapshots took a full log beyond its budget](bug-replacements-exceed-budget.md)
- [Replaying commands blocked an event loop](bug-replay-blocks-event-loop.md)
- [A reader was told that a current replica does not exist](bug-replica-denied-from-old-location.md)
- [Readers skipped records after the restore of a backup from 0.1.0](bug-restore-of-format-1-backup.md)
- [Three restored disks lost records although their witnesses showed it](bug-restored-majority.md)
- [A session reported `NO_QUORUM` after a restore](bug-restored-session-reports-outage.md)
- [A sharing log with `retain-bytes` hid the disks' spare room](bug-retained-neighbor-hides-spare-room.md)
- [A true retry got `NUMBER_CONFLICT` after a cut](bug-retry-conflicts-after-cut.md)
- [A log that returned with an unknown budget overcommitted its nodes](bug-returning-log-overcommits.md)
- [Whoever answered at an address was taken for the expected node](bug-reused-address-is-trusted.md)
- [A revoked token created an admin token](bug-revoked-rights-still-applied.md)
- [The scrub passed damaged copies that were intact in the page cache](bug-scrub-reads-page-cache.md)
- [A second kind's snapshot took the room for replacing the first](bug-second-kind-takes-replacement-room.md)
- [Session ids repeated after a restore, and acknowledged records were never stored](bug-session-ids-repeat-after-restore.md)
- [A crash-looping producer harmed the sessions of others](bug-session-limits.md)
- [Session tables diverged after a restart, and nodes halted](bug-session-tables-diverge.md)
- [The simulator excused lost entries of undamaged logs](bug-simulator-excuses-losses.md)
- [A replica that never existed was marked as lost](bug-skipped-log-ids.md)
- [A leader stepped down although its entry was still arriving](bug-slow-entry-deposes-leader.md)
- [A leader with slow links kept leading](bug-slow-leader-keeps-leading.md)
- [One small disk shrank the budget on four large ones](bug-small-disk-shrinks-budget.md)
- [Several logs shrank to fit a smaller node](bug-small-node-shrinks-budgets.md)
- [A snapshot at a consumer's checkpoint was removed](bug-snapshot-at-checkpoint-removed.md)
- [A recovering voter never completed its copy of a snapshot](bug-snapshot-copy-restarts.md)
- [`snapshot fetch` widened the permissions of its output file](bug-snapshot-fetch-permissions.md)
- [The check for open snapshot files relied on their names](bug-snapshot-file-names.md)
- [One team could publish another's snapshot kind](bug-snapshot-kind-owner.md)
- [Half of a file was published while its writer was idle](bug-snapshot-of-open-file.md)
- [A file that changed during its upload was published as a mixture](bug-snapshot-rewritten-during-upload.md)
- [Room for snapshots came at the cost of records and older snapshots](bug-snapshot-room-narrows-promises.md)
- [Accepted snapshots could not be replaced](bug-snapshots-cannot-be-replaced.md)
- [Stalled readers and rising direct memory in long runs](bug-soak-observations.md)
- [A renewed certificate still failed with UNAUTHENTICATED](bug-stale-refusals-fail-renewed-client.md)
- [A delayed usage report cut another log](bug-stale-usage-report.md)
- [A state checkpoint could exceed the largest frame](bug-state-checkpoint-too-large.md)
- [HTTP readers that read slowly but steadily were disconnected](bug-steady-http-readers-disconnected.md)
- [Native readers that read slowly but steadily were disconnected](bug-steady-readers-disconnected.md)
- [A superseded run counted toward quorums](bug-superseded-run.md)
- [One log's write rate cut other logs on mostly empty disks](bug-surplus-cuts-other-logs.md)
- [Three takeovers of a consumer fenced nobody](bug-takeovers-that-fenced-nobody.md)
- [A rebooted host served the records of a discarded history](bug-terms-repeat-after-restore.md)
- [The stricter duplicate check refused true retries](bug-true-retries-refused.md)
- [A just-started replica advised trust-disks](bug-trust-advice-on-healthy-cluster.md)
- [A trusted replica could leave no decision](bug-trust-without-decision.md)
- [Trusted disks outvoted a complete copy](bug-trusted-empty-disk.md)
- [A full log refused the snapshots of both its kinds on free disks](bug-two-kinds-block-each-other.md)
- [Two teams declared one snapshot kind](bug-two-teams-declare-one-kind.md)
- [A log without a majority kept its neighbors from growing](bug-unavailable-log-freezes-budgets.md)
- [Tools accepted ports that a node cannot use](bug-unchecked-listener-ports.md)
- [State checkpoints and preallocated space filled the disks](bug-uncounted-files-fill-disk.md)
- [A deleted log could not be deleted again after a restore of the metadata nodes](bug-undeletable-log-after-restore.md)
- [After a change of controller, a small creation cut a third of another log](bug-unknown-peak-shrinks-too-far.md)
- [Text with an unpaired surrogate was stored altered](bug-unpaired-surrogates.md)
- [Unread responses ended a node](bug-unread-responses-exhaust-memory.md)
- [Stock readers could not decode acknowledged batches](bug-unreadable-compressed-batches.md)
- [An unreadable block of zeros at the end of a log ended the node](bug-unreadable-zeros-end-node.md)
- [Room that no upload could take cut other logs and blocked repairs](bug-unusable-room-is-reported.md)
- [A record that could not be compared was reported as a duplicate](bug-unverified-duplicates.md)
- [The upgrade changed a backup of hard links](bug-upgrade-changes-hard-link-backup.md)
- [A node that missed a deletion under 0.1.0 kept the replica after its upgrade](bug-upgrade-keeps-deleted-replica.md)
- [An upload that spanned a restore was confirmed with another publisher's snapshot](bug-upload-confirmed-by-other-snapshot.md)
- [Projections failed at the limit of 16 open uploads](bug-upload-limit-fails-projections.md)
- [An evicted projection stopped although a snapshot of its kind covered the floor](bug-upload-names-other-kind.md)
- [`retention verify` accepted an export without its first decisions](bug-verify-missing-first-decisions.md)
- [A vote outdated the witness of a former read replica](bug-vote-outdates-witness-hash.md)
- [A creation that waited for space reported an outage](bug-waiting-creation-reports-outage.md)
- [Duplicates in the write-ahead log hid durable entries](bug-wal-duplicates.md)
- [Replay of a full write-ahead log nearly exhausted the heap](bug-wal-replay-memory.md)
- [Replay of the write-ahead log needed free space](bug-wal-replay-needs-space.md)
- [A wrong clock won a tie, and stayed in the log](bug-wrong-clock-in-tie.md)
- [A wrong clock exhausted memory and stayed in the log](bug-wrong-clock.md)
- [Retention advice named the wrong holder or snapshot](bug-wrong-retention-advice.md)
