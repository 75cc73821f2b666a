# Where the time goes after the loss of a rack

**Problem.** With 1,000 nodes, every log was writable 4.7 s after a rack was paused, and 26 s under load. The nodes' logs of a
45-node cluster gave this timeline for 134 elections:

| Step | Time |
| --- | --- |
| The median campaign starts | 1.22 s |
| It is won, with the flushes of the votes | 1.29 s |
| The last election, after a split vote | 1.78 s |
| The last client has written | 1.80 s |

Flushes per vote and the clients' search, the first suspects, were small. Detection was most of the median, and split votes were the tail.

**Detection** is now started by the waiting client; see [journal 53](53-probes-and-idle-cost.md).

**Split votes.** Voters take turns 16 ms apart, or 48 ms with the small footprint, which a loaded machine's delays exceed. With three
survivors a candidate needs both others, so two candidates always fail, and wait an election timeout. Now a candidate that grants the pre-vote of one
with precedence ends its own round. Requests and replies share a connection, so the request arrives before the grant that
would complete that round. No safety rule changes: a pre-vote only removes executions.

In the simulator, 200 seeds each paused the leader and a follower of a sleeping log while a client appended:

| Message delay up to | Code | Split votes | Median, ms | Maximum, ms |
| --- | --- | --- | --- | --- |
| 1 ms | `9fabed7` | 0 | 1,144 | 1,350 |
| | Probes | 0 | 714 | 717 |
| 10 ms | `9fabed7` | 16 | 1,245 | 1,923 |
| | Probes | 4 | 803 | 1,195 |
| | Probes and precedence | 0 | 803 | 867 |
| 30 ms | `9fabed7` | 126 | 1,722 | 4,687 |
| | Probes | 96 | 1,046 | 2,608 |
| | Probes and precedence | 2 | 1,004 | 1,404 |

A first version also made the candidate with precedence repeat its request, which broke the backoff of pre-votes; a scenario
caught it. The first scenario for the rule passed without the rule, which its mutant showed.

**Leaders that lose a follower** no longer wake while their majority is up; that is two thirds of all logs. Its gain was not
measured apart, because the benchmark's probe wakes every log. A sleeping leader without a majority steps down at once. It
used to wake and send heartbeats for two election timeouts, which kept followers that it could not hear from electing another.

**Saturation is not solved.** The table gives the time until every log was writable, in seconds, at 3 records/s per node with all nodes
confined to a few cores. The 45-node runs shared those cores with other programs, and each cell is one run.

| Nodes, cores | `9fabed7` | With these changes | Also slower probes when timers run late |
| --- | --- | --- | --- |
| 100, 7 | 4.0 | 4.2 | |
| 45, 4 | 5.3 | 2.4 | 3.3 |
| 45, 3 | 13.6 | 7.8 | 13.8 |
| 45, 3, on a busier machine | 29 | 41 | |

Two comparisons are better and two are worse, so no gain is claimed. The third variant added three times the timer's recent lag to the
interval of probes, and was dropped. In the worst runs, healthy leaders lost their majority and campaigns outnumbered elections
six to one, probably because a vote took longer than the election timeout. Left to try: a limit on the concurrent campaigns of a node,
and election timeouts that grow with the lag of the event loop. The controller still has no thread of its own.
