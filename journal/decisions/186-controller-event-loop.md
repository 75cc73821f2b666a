# The controller's event loop, and the costs of a large catalog

## Problem

`ControllerScaleTest` with 1,000 nodes and 10,000 logs, before the first two changes below, on a loaded machine. CPU is that of the controller's node.

| Phase | Simulated s | CPU s | Longest task, ms |
| --- | --- | --- | --- |
| Create the logs | 1.6 | 10.6 | 104 |
| Settle | 41.5 | 3.9 | 110 |
| Idle | 5 | 0.01 | 0 |
| Failover and repair | 16 | 2.2 | 76 |
| Add a node | 5.5 | 1.4 | 76 |

Only the creations exceed a core. But those tasks shared an event loop with the metadata log and the failure detector, and a round followed any report.

## Changes

| Change | Gain by itself |
| --- | --- |
| An event loop that is created when a node first leads. `CatalogMirror` replays the node's updates there | No controller task delays a heartbeat. Loading the logs on another executor is gone. Not timed |
| Routine reports wait for an eighth of the logs, or for 30 intervals | At most eight visits of logs per report, beyond one round in 30 s at 10,000 logs. Not timed |
| Catalog entries share equal settings, memberships and nonces | An entry took about 1,200 bytes, 290 of them nonces. The run above, which had filled 14 GB before its logs existed, finished in 16 GB |
| Replicas that open together share one write of `highest-log-id`, and take no common lock | See below |

## Not built

- **A division of only the changed nodes.** Copysets overlap, so the logs outside a changed node would be frozen. Partial and full rounds could
  then disagree about `canGrow`, and send commands without end.
- **A partial catalog.** A node would forward lookups to five metadata nodes, and could not locate logs without them.
- **A second subscription for the controller.** It would have needed its own copy of the rights, and could be ahead of the node's catalog.

## Creating 4,096 partitions is still slow

On five nodes with one shared disk, 64 threads of a node waited for the lock of `highest-log-id`, and then 39 for that of the data directory.
Both waits are reduced, but **no gain is shown**: single runs took 57 s before, 41 s with the shared write, and over 120 s with both changes,
while the machine's load varied from 70 to 230 and other programs saturated the disk. The unchanged code then needed 40 to over 60 s for 1,024.

By reading, a new replica takes about 17 flushes: seven to create its files, four to recover them at once, and the rest for its first entry. The
next step is to create the directories of a batch without flushes, flush the file system once, and skip their recovery.
