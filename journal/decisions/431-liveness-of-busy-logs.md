# Liveness of busy logs

**Problem.** On starved processors, 128 partitions held 272 elections without a fault. A log's heartbeat waited behind the work of other logs, although its leader's node was
sending all the time. With 512 partitions, a third of the consensus messages were heartbeats.

| Option | Outcome |
| --- | --- |
| Announce busy logs in the node's heartbeats, as for sleeping ones | Not built. Those heartbeats detect a pause within 1.43 s, and a busy log must within 0.3 s. A log's own heartbeats also carry read rounds and time its links |
| A longer election timeout under load | Rejected. It would delay every failover when it matters most |
| **Any frame of the leader's node postpones the timeout** | Chosen. It needs no message and no format. A paused, dead or cut-off node sends nothing for any log, so its failover is as fast as before |

The rule applies only while the node coalesces, to a follower's timeout, its answer to a pre-vote, and the leader's check of its quorum. It ends after eight election timeouts, because one
replica or one event loop can stop on a live node. **Such a failure now takes up to 2.4 s to detect** on a node with many busy logs, as a blocked loop with sleeping logs already did.
The models let a replica campaign at any time, so a later campaign adds no execution.

A leader also skips a round of heartbeats while it sends entries to all followers and they report, for at most 0.5 s. In `ManyBusyLogsTest`, 30 logs then send 136 heartbeats in 0.6 s,
where their interval would give 720. With 256 partitions, switching this off changed the CPU time by less than the noise.

The first version postponed only the followers. The leader then stepped down after 0.6 s, and caused the election itself.

**Limits.** A node that sends nothing at all for an election timeout looks paused, whatever the cause. In the simulator, one node whose only event loop took 130 ms per iteration was silent for
that long, and its logs held elections. The test that slows all nodes passes without the new rule too; only the one that withholds one log's messages needs it. The run with 272 elections was not repeated.
