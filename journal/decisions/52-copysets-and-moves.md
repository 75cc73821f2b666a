# Copysets, repair and rebalancing

## Problem

Choosing the five least loaded nodes gives a node with 50 replicas up to 200 peers, each with heartbeats and connections.
Nodes also join, fail and leave, so the sets cannot be computed once.

## Options

Compared on paper; only the last was built.

| Option | Objection |
| --- | --- |
| Disjoint groups of five | Four peers, but one replacement copies a whole node, and a new node is useless until four more arrive |
| Copysets from a few permutations of the nodes | Changes with every join, and needs stored state |
| Bound each node's peers | Chosen. The sets in use are the state: a node below 24 peers starts a new set, and otherwise reuses one |

In the property tests, with 10 logs per node on 10 to 1,000 nodes and 3 to 100 racks, every log is rack-safe, a node has 45 to
60 replicas against a mean of 50, and none has more than 40 peers.

## Rules and their reasons

- **Load ignores the use of sharing logs.** Their budgets fill any disk and their pinned bytes change all the time, so
  balancing on either would never end. The load is the count plus `max-bytes`; pinned bytes only decide whether a log fits.
- **A repair waits for its best destination** when that node is busy. Taking any idle node would give each log of a copyset
  another replacement. A new peer costs 5% of the mean load, so one node takes a copyset until it is about 20% above the rest.
- **Rebalancing moves only to nodes below 90% of the mean**, and only if the source stays at or above the destination. No move
  can then be reversed.
- **A rack's outage has its own delay.** The first rule, "more than half of the rack is down", would have declared the last
  nodes failed the moment the first half returned. The delay now counts from the end of the outage.
- **Delays use the wall clock in the record, capped by the controller's own.** A monotonic clock would restart the delay at
  every failover. Without the cap, one controller whose clock was a day ahead would postpone the repair by a day.
- **A cancellation targets the voters that the log reports**, not those in the catalog. The log may have finished the move, and
  going back would add the dead node again.
- **A drained node hands over its own leaders.** It knows which followers are current, and it works for the metadata log too.

Moves are limited by count, two per destination. Their bytes are paced by the catch-up budget of the sending node, not by the
controller.
