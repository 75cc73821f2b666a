# A node's failure as one event

**Problem.** At 1,000 nodes a paused rack left logs unwritable for 14 to 42 s ([entry 88](88-election-storm.md)). Each log campaigned at
a random time, each vote took two flushes of its own file, and a client found each new leader only after 200 ms of waiting for the old one.

| Change | Gain by itself |
| --- | --- |
| Voters take turns in the order of the successor ranking, with rendezvous hashing for ties, and watch each other | 1.00 campaigns per election at every size. The order needs no message |
| Votes go to one mirrored table per node, `wal/votes` | 6.9 flushes per election at 60 nodes. Its 3.2 voters would otherwise need 9.7 |
| A leader sleeps while a silent follower is probed | 362 frames per election became 206 at 9 nodes, and 246 became 155 at 60 |
| The client asks for the leaders of all logs of a silent node (`ListLeaders`) | The node's other 13 logs took an append within 30 ms and without a probe |
| After one silent node, a query pings the next four | A new client waits for one paused bootstrap node, not for each |
| 64 campaigns per event loop, waiting clients first | Not measured: no simulated node lost that many leaders, and the simulator has no CPU limit |

[Entry 237](../measurements/237-runs-before-0.3.0.md#loss-of-a-rack-in-the-simulator) has the counts by size. The simulator spent 8.5, 5.9, 6.2 and 13.2 ms of CPU per election at 9,
60, 300 and 1,000 nodes, on a loaded machine; the last rise was not isolated. The run with 300 also contains 547 commands of the controller, with their flushes.

**Wrong guess: votes are the traffic.** At 60 nodes pre-votes and votes were 6% of the frames. Three quarters were heartbeats and their
replies, from surviving leaders that waited for a paused follower. One message for all votes between two nodes was therefore not built.
A node leads about ten logs and they have different successors, so it would hold few votes.

**The vote table.** A first version let later entries overtake a vote, since a starting replica adopts the term of its last entry.
`StorageCrashTest` rejected that, because a crash must leave a prefix of the operations. Now only a flush with nothing before it is
shared, and later writes wait for it. Votes are not records of the write-ahead log, whose ring they would pin until a write-back with two
flushes per log. Losing both copies of the table forgets votes as a rolled-back disk does, which the restart rules cover. The first entry of
a term shares a flush only where the log already uses the write-ahead log.

**The client.** A first version asked only the nodes that had named a successor, once. Ten of 14 logs then still probed their replicas.
It now selects a replica for each log, and repeats the request with a doubling delay.

No safety rule changed, so neither did the Spin model: it lets any voter campaign at any time.
