# Waking a leader that the replica does not know

## Problem

Seed 24001254 of [the final check](../reviews/99-final-check.md#one-failing-seed) left a replica in recovery for good. A leader sleeps on the reports of one *run* of each
follower's replica, but the peer monitor only notices a new *process*. A replica that discards its files starts a new run in the same process, and the
only message that could wake the leader was its pre-vote. That goes to the voters of the replica's own membership, which is the one in its descriptor once
the files are gone.

A scripted test showed that the fault was wider than first described. There are two cases:

| Replica | Why no pre-vote reaches the leader |
| --- | --- |
| A founder | The leader joined later. All other founders may have left |
| A voter that joined later | It is no voter of the membership in its descriptor, so it sends no pre-vote at all, whoever leads |

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| A follower that refuses a pre-vote tells its leader | Fails if all initial voters have left or are down, and in the second case |
| Ask the voters that the catalog names | Makes a log's recovery depend on a current catalog, whose own log can have the same fault |
| A run that ends tells its leader | One lost message brings the fault back |
| Report the end of a run in the node heartbeats | Reliable, but needs a new field and acknowledgements per log |
| **Ask the node that announced the sleep** | The node's monitor keeps that announcement across runs. It is delivered reliably and depends on no membership |

A replica that has had no leader for an election timeout asks every peer that is up and announces the log's sleep for a heartbeat, and repeats that once per
election timeout. A leader either is awake and sends heartbeats, or has announced its sleep to every follower's node, so no case is left. An ordinary
failover ends sooner and sends no such request.

The request is a pre-vote of round 0 for an empty log. A leader already answers any pre-vote with a round of heartbeats, whatever its term, and no ballot counts
a reply of round 0. So the wire format, the election rules and the model are unchanged.

## Evidence

Both tests of `ReplicaRestartTest` time out without the change, and the mutant `sleeping-leader-woken-by-pre-votes-only` removes it again. Seeds 24,000,001 to
24,003,000 pass, which include the one that failed.
