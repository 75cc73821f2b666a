# One leadership policy

**Problem.** Ten triggers ended a leadership, each with its own choice of successor and its own backoff. A transfer after a disk stall
could go to a drained node. Drains, balancing and followers' requests were logged as "an operator asked for it". A leader with little
bandwidth or over 600 ms of delay kept leading, and the balancer chose voters whose links had become slow while their log slept.

**Design.** `LeadershipController` collects facts on the leader, and the pure `LeadershipPolicy` decides. Followers only report.
`PeerHealth` has the node's heartbeats and all probes. That deleted `SlowLeaderService`, `UnreachableLeaderService`, `PeerLatencies`,
`SuccessorProbes`, the balancer's own probe and the replicator's round-trip measurement.

Sleeping is a state in `core` (`SleepController`, `ConsensusClock`), and the host has one clock. Consensus timeouts still count only
the time spent awake; resetting each of them on every wakeup would have added a rule per timeout.

`Replicator` and `Election` keep their own reply times. They describe a replica, which can be stopped on a node that is up, and
check-quorum and the advice to trust disks need exactly that.

## Slow links or the log's own load

| Signal | Result |
| --- | --- |
| Empty pings from the followers | The former design. Little bandwidth need not delay them, and saturation delays them on every leader |
| Round trips in the node heartbeats | Not built: the same blindness to bandwidth |
| Padded heartbeats | Not built: on a thin link they would delay the messages that show liveness |
| **Pings of 128 KiB from every voter, compared with the log's throughput** | A voter must be four times as fast as the leader's probe, and as the rate at which the log commits. Under saturation no voter is |

Only commits of 150 ms start probes. After a probe without a faster voter, the next waits 20 times its duration, and at least 5 s.

A transfer waits for its target for two election timeouts, which is less than one round trip at 700 ms. For slow links the leader then
tells the target to campaign anyway. If the target lacks entries, a follower that refuses its pre-vote continues the transfer.
Stepping down was rejected: the old leader has the longest log, and its queued entries keep the followers from timing out.

In the simulator a leader with 700 or 1,500 ms of delay, or 60 or 300 kB/s, is replaced. In the two bandwidth cases an election
timeout does that within a second, so only `LeadershipPolicyTest` covers the rule for bandwidth. Five real nodes on rate-limited links, offered over twice their throughput for 33 s, held no election.

With every link at 100 kB/s and 4.8 times that load, the simulated log had 64 further terms in 25 s. Those that were traced followed election timeouts,
not transfers, presumably because heartbeats wait behind entries. The leader would have to bound its unreceived bytes by time.

**Limits.** Slow-link and unreachable-leader transfers need format 3. A leader with a long delay stays if it still commits more than a
quarter of what a probe measures. A Kafka client cannot report an unreachable leader.
