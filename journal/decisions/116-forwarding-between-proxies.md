# Forwarding between proxies

## Problem

15 proxies that each read 150 MB/s from the replicas need 2.25 GB/s. Four followers can send 2.24, and need a fifth of that for relaying.

## Topology

The 64 slots form eight groups with one tree each. Only the last option was built.

| Option | Assessment |
| --- | --- |
| A proxy's index in the sorted list selects the group that it forwards | Two proxies with different lists can wait for each other |
| A heap over a hash order per group | Acyclic, but one proxy can be an inner node of most trees, and one link can carry three groups |
| In that hash order, each proxy takes the least deep predecessor with spare capacity | Acyclic for any lists. With equal lists, a proxy sends at most twice the stream and a link a quarter |

A proxy forwards a stripe on arrival, and keeps it until its own reassembly has passed it. Without that, a subscriber that has fallen behind once would stay on the
reassembled records, and two proxies that feed each other would advance by one batch per round trip. A peer's subscription opens without a barrier, since proxies that
are all behind could otherwise never connect. Its history is verified from the leader epoch ids of its messages instead.

## What failed

At first, a proxy moved a stripe to the replicas whenever its peer lagged or stalled, with a timeout that grew with the depth. With 15 proxies and 120 readers on a
machine without spare CPU, each proxy soon read about half of its slots from replicas. Appends fell to 49% of the rate, and readers got 8%. The delay was mostly
inherited, so every proxy of a subtree reacted to one cause.

A proxy now pings a peer that has stalled. It waits up to 1 s for one that answers and is not congested. The effect of that change alone was not measured.

## Result

15 proxies in the simulator, with limited links between all pairs, for one seed. Lag is behind the commit offset, in ms. Copies are what the replicas send to all
proxies, batch headers included. The simulator charges no CPU time.

| Case | 15 MB/s: lag | Copies | 150 MB/s and a round trip of 3 ms: lag | Copies |
| --- | --- | --- | --- | --- |
| From 0.5 to 1.2 s after the load starts, p50 / p99 | 7 / 25 | 1.11 | 14 / 41 | 1.05 |
| A follower paused, highest | 86 | 1.12 | | |
| A proxy paused, highest at the others | 212 | 2.5 | 126 | 2.2 |
| The leader paused, highest | 466 | Up to 2.2 | | |

Two runs of real processes had 15 proxies with one reader each, at 15 MB/s, on 32 cores with a load average of 70 to 90. In one, all readers kept up, with a
delivery p50 of 9 ms and a p99 of 440 ms; the append p99 was 279 ms. In the other, appends held their rate, but readers got 53% of it and were 12 s late, and the
followers sent about five copies. The cause was not found. Either proxies had moved slots to congested replicas, or readers had fallen behind their proxies'
caches, whose misses are not forwarded between proxies. A late peer now keeps its slots while a replica is congested.

A later run with 120 readers, at a load average of 69, was incomplete: readers got 49% of the rate. The one proxy that was examined kept most slots at its peers, but
the followers still sent about 50 MB/s each. That points to readers that had left their proxies, or to cache misses.
