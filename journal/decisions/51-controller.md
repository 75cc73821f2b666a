# A controller whose work follows changes

## Problem

The first controller only divided disks. It asked every log for its use four times a second, or 500 logs a second in a
large cluster, which at 10,000 logs is an answer that is 20 s old and a wake-up of every idle log. After a failover it sent
a fencing command to every log. Any node could create a log: it asked five nodes for a description that listed the whole
cluster, reserved space, and opened a session for one record, and each waiting creation recomputed the whole division.
Nodes were a fixed list in every configuration file.

## Decisions

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| Who writes placements | Only the controller, through a named session. Opening it fences the predecessor, so reservations need no expiry and records share batches | Any node, as before: every reservation needs a lifetime, and concurrent choices do not see each other |
| Use of logs | Leaders push changes above a threshold. A log is asked only before it loses space | Budgets as catalog records: no fencing at all, but every change goes to 1,000 nodes |
| Fencing after a failover | Only on nodes where a budget has to grow | All logs at once: 10,000 commands and wake-ups |
| The division | Still global, on arrays in place of tree maps, at most once per 100 µs per log | Per neighbourhood of a changed log: neighbourhoods overlap, and nothing shows that their divisions agree |
| Many creations | During a burst the k-th log of a node takes 1/(8k) of it from free space, and half the surplus stays free | Shrinking the others to their need: it would delete a large log's replayable history |
| Failure detection | Peers and two ring neighbours report, and the controller probes once | Heartbeats to the controller: 1,000 streams that say nothing |
| Size of the metadata log | Stored snapshots and cuts, as for any log | A checkpoint as records: a second mechanism |
| Restart without the controller | Each node stores the whole catalog | Only its own logs: a client's bootstrap node could not locate the others |
| Lookups | A node checks its catalog with a barrier at most once a second | No barrier: a node that was paused would name a deleted log for as long as it lags |

The division is therefore the one cost that is linear in the number of logs, and its rate limit turns that into latency: one
second at 10,000 logs, ten at 100,000. The other linear cost is that every node receives every record.

## Measured

`ControllerScaleTest` at 1,000 nodes and 10,000 logs; [entry 237](../measurements/237-runs-before-0.3.0.md#the-controller-in-the-simulator) has the table. Creating the logs cost the controller's
node 4.9 s of CPU and 409 appends. A failover cost 1,004 reports and no budget command. The old design was not measured at
this size, and the logs had no traffic.

## What failed

- **Two meters for one rate.** The reports had a meter of their own, while the query before a shrink used the replica's.
  After a change of leader they said 1.6 KB/s and 842 KB/s, and one budget went from 23 MB to 4 MB and back every 250 ms.
  An existing test of the sum of budgets caught it. A new leader would also have reported 0 for a busy log, and a shrink
  deletes history. Both now read the replica's meter, which runs on followers too.
- **The metadata log refused snapshots**, by an old rule that it is never cut. The failure was only a warning every 10 s; it
  showed in the scale test's assertion that an idle controller sends nothing.
- **Polling had hidden a dependency.** One corruption scenario dropped all pre-votes and passed only because the controller's
  queries kept the log awake. A follower wakes a sleeping leader with a pre-vote, so the scenario now lets them through
  once its partition ends.
- **Refusing a removed id stopped the node.** A node that restarted just as its decommissioning finished was refused as an
  impostor. It now reads its removal from the catalog.
- **A new node's first log.** In 2 of 900 simulated runs with joining nodes, most voters of a new log started as lost and the log
  needed an operator. A data directory knew which logs it never had only after it had founded one. It now records that when it
  first reads the catalog.
