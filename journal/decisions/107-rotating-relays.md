# Rotating relays, first step

## Problem

With five nodes in network namespaces, 6 to 13 MB/s per pair and 15 MB/s of appends, 0.2.0 reached 47 to 79% of the rate at a p99 above
28 s. A direct send and a relay per rack both put the whole stream on single links.

## Design

`rack-relay=rotate` turns on `RelayPlanner` at the leader. A follower always has its `ReorderBuffer`.

- Each `Replicator` still decides what its follower needs. Equal runs of one turn share a message, which goes to one relay.
- A route (leader, relay, follower) is two TCP connections, so it keeps order. One sequence number per relay is therefore a complete
  selective acknowledgement. It is sent on arrival: a report waits for the flush, and would make a stalled disk look like a slow link.
- The next run takes the route with the fewest unconfirmed bytes. A run that is unconfirmed after four smoothed latencies, at least 8 ms,
  goes by another route, and then directly. It counts against its route for another second, which keeps a dead relay unused.
- Entries are limited to 16 KiB, and a round starts at 8 KiB. This was calculated, not measured. With two rounds in flight, a round has
  R·L/2 bytes, and two store-and-forward hops at B bytes/s take L = R·L/B + c. That has no solution once the rate R exceeds one link's B.
- A follower that is behind uses the same routes, with twice the unconfirmed bytes of the others.

## Results

One run per seed on an otherwise idle 32-core guest, with 300 ms flush stalls and three readers. Times are in ms.

| Seed | Appends/s of 15,000 | p50 | p99 | p99.9 | Records/s per reader | 0.2.0, earlier runs | Probe's p99, earlier runs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 14,994 | 2.0 | 4.5 | 7.6 | 10,357 | 11,872/s | 8.6 |
| 2 | 15,031 | 2.0 | 138.2 | 301.1 | 8,504 | 7,090/s | 31.5 |
| 3 | 14,949 | 2.2 | 40.2 | 125.4 | 7,061 | 7,277/s | 5.3 |

All 60 producers finished, without an election. **Every run is still `incomplete`,** because a reader takes the whole stream over one link.
The tails of seeds 2 and 3 are not isolated: three disks may have stalled together, and late readers share the followers' egress. The parts
were not measured separately.

## What failed

- Resends were first checked only when some event drained the replica. With two paused relays the producer's window filled, events stopped,
  and appends waited for a heartbeat. The planner now has a deadline.
- With all links between followers cut, a follower that got nothing counted as paused, so it got no resend and never converged. A run whose
  targets are all silent now goes directly, as does a second resend.
- One of 3,000 seeds stopped a node: a direct resend added to the route that was being iterated.

## Why it is not the default

It adds a hop and a receipt per message where direct sends fit, and nothing yet chooses between the two. [Open work](../open-work.md) has the rest.
