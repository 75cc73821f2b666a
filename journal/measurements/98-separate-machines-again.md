# Separate machines: the relay switch and the network's limit

[The first runs](../decisions/26-replication-topology.md) left open whether `rack-relay=auto` switches too early. It did: at 40,000/s the switch was logged
in five of six runs at `9fabed7`. With [500 ms of congestion required](../decisions/30-relay-after-bursts.md), it was logged in no run at that rate, and in all six at
100,000/s or more. We expected that to meet the goal of a p99 of 25 ms. It did not.

| Five 4-core nodes, 40,000/s | p99 in ms, every run |
| --- | --- |
| Switch on a burst; one node with 28% steal | 93, 77, 92; with `off`, 64, 54 |
| Switch on a burst, after replacing the three guests with the most steal | 43, 221 (readers did not finish), 23 |
| The 500 ms rule, alternating with those | 28, 175, 21 |
| `d9a0c1f`, each node leading once | 33, 92, 36, 19, 21 |
| `823c09f`, the same leaders in the same order | 18, 104, 28, 100, 48 |

The leader's machine matters more than the policy: one node led the runs with 221, 92 and 104 ms.

The client of `823c09f` sends smaller batches sooner than that of `9fabed7`. Against the same servers and leader, p99 went from 20 to 44, 53 to 66,
29 to 45, 44 to 58 and 129 to 39 ms. Its p50 was higher in all five pairs, by 3% to 115%. The load generator's own delay varied as much, so this
suggests a cost and does not measure it.

With 8-core nodes the limit was the same. One TCP stream between two guests carried 54 to 130 MB/s, and four streams to the same guest 123 to 126.
A follower and a reader each need the whole append rate on one link, so 150,000/s cannot pass. Where one stream gets only half of the link,
[several connections per peer](../decisions/26-replication-topology.md#several-connections-per-peer) could raise the ceiling; we had dismissed them at a rate that one stream carries.
