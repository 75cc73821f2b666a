# The final check

The brief's five promises map to the checker's verdicts as follows. The other verdicts cover what docs/reference/guarantees.md adds.

| Promise | Verdicts |
| --- | --- |
| An acknowledged append keeps its offset and bytes | `DURABILITY` |
| Dense offsets; only committed records; the same on every node | `DENSE_OFFSETS`, `AGREEMENT`, `REAL_TIME_ORDER` |
| Session order; a retry is stored at most once | `SESSION_ORDER`, `AT_MOST_ONCE` |
| A checkpoint holds the floor; a read below it names a snapshot | `CHECKPOINT_HOLDS_FLOOR`, `BELOW_FLOOR_NAMES_SNAPSHOT`, `DECISIONS_RECORDED` |
| Nothing is acknowledged or cut without a majority | `MAJORITY_REQUIRED` |

## Separate machines

Five 4-core machines ran two clusters with TLS, one with the defaults and one with `shared-flush=always` and `rack-relay=always`. A sixth ran
`record --duration 290s --logs 4` against each, and `tidemark bench` at 10,000 appends/s against the first. One power loss of all nodes came during
a partition, and was followed by an emptied and an old disk together. Witnesses were deleted after every power loss but one.

| Commit | Seed | Acknowledged | Histories that passed |
| --- | --- | --- | --- |
| `b0c78c6` with the 500 ms relay rule | 1 | 1,653,816 | 8 of 8 |
| `823c09f` | 2 | 1,589,445 | 8 of 8 |
| `b1d6de4` | 3 | 1,341,095 | 8 of 8, after a budget was raised by hand |
| `b1d6de4` with the recorder corrected | 3 | 1,652,222 | 8 of 8 |

The benchmark verified its 2,902,036 records each time. A quiet producer now appends on its previous session first, which closes the
[gap in the evidence](90-second-check.md#a-run-on-separate-machines). Not checked here: the Kafka and HTTP listeners, and a volatile device cache.

**The full log.** In the third run one log refused appends from about second 75 on, and the recorder could not finish. The error named the cause: the
newest `ledger` snapshot held the floor. The recorded operator publishes only at an offset above its last one, of either kind, and had published a `search`
snapshot at the end of the full log. The correction keeps one offset per kind; no verdict changed.

## The last commit

A model that wrote none of the product repeated the check at `ed37edb`, once, with seed 4. Five 3-core machines ran the same two clusters. A 4-core machine, whose
CPU was 60 to 100% busy, ran the clients for 345 s:

| Client | Clusters | Acknowledged | Result |
| --- | --- | --- | --- |
| `record --logs 4` | Both | 1,533,160 | 8 of 8 histories passed all 17 verdicts, with 919 cuts, 73 evictions and 25,845 appends submitted without a majority |
| `tidemark bench`, 32 logs, 4,000 appends/s, 330 s | The defaults, where it kept the write-ahead log in use | 1,318,872 | `verified` |
| Two idempotent producers and a group member of kafka-clients 4.4.0 | Both | 198,665 | No wrong answer; one member stalled (below) |
| Two HTTP sessions, a producer without one, and two readers | Both | 44,237 | No wrong answer; 117 retried records were answered as duplicates |

The faults were three power losses of all nodes, four of one, four partitions, a pause of all, two emptied and two old disks. One power loss of all nodes came during a
partition, and was followed by an emptied and an old disk together. The witnesses were kept after the first power loss of all nodes, and every replica then matched its witness.

The recorder has no HTTP client, and its Kafka clients run only on a local cluster. So a script, which is not in the repository, compared the Kafka and HTTP answers with a native read from
each node: offsets, bytes, duplicates, each session's order, what the readers saw, the group's commits, a read of the last acknowledged offset, and no acknowledgement without a majority.
It detected a record that we removed, duplicated, altered or reordered in a trial history. That log was never cut, so the two listeners' errors below the floor were not checked. Nor was a volatile device cache.

The run showed two delays. Neither is fixed.

**A leader steps down while its followers catch up.** After the combined fault, one node had the newest entries and four had to copy them. Only active replicas count toward the leader's quorum
check, so it stepped down after about 2.5 s, and the log needed another election by all five nodes. The 38 logs of the first cluster had 71 such step-downs. The Kafka and HTTP clients' log was elected
three times, and acknowledged an append 31 s after the restart. After the other two power losses of all nodes it took 12 and 14 s, and in the cluster of six logs 9 to 13 s. Counting a recovering follower that answers should avoid
the repeated elections; that was not tried.

**A Kafka group member read nothing for the last 107 s.** Its coordinator lost power 3 s after the log had become available again, and the member had one request pending when it closed. The coordinator holds a JoinGroup request
for up to 3 s while the log has no leader, and the client's timeout for that request is `max.poll.interval.ms` plus 5 s. We cut the coordinator's power during a join: the member joined again 305 s after its
request, and 35 s after it with `max.poll.interval.ms=30000`. That this caused the stall in the check is an inference, because that client logged only warnings.

One HTTP reader also received nothing in the 7 s between the last recovery and the end of the load. The script did not record its connection errors, so we do not know why.

## The two allowances of the second check

| Allowance | Finding |
| --- | --- |
| A read from a node that the log has left may be refused | It also forgives that message from a current replica, but only with spare nodes. Every final replica must still serve a full read, so only a temporary false refusal passes |
| Damage in the write-ahead log stops counting once the node is active | It permits more faults, so it cannot hide a violation. A damaged `wal-epoch` reads as 0 for both the writer and the replay |

## Three changed tests

A model that wrote none of these changes compared each with the test that it replaced.

| Change | Finding |
| --- | --- |
| `9d161f3`: a producer appends on its previous session before it opens one | As strict. The append after the opening, which tests the fence, remains. The earlier one can end the session first only if the server fences it or it fails anyway |
| `86c60e2`: one more producer, exempt from the pauses, appends in every outage | As strict: no verdict changed, and `MAJORITY_REQUIRED` gets more evidence. It wakes a quiet log about 5 ms into an outage, so only the simulator still sees a leader lose its majority while it stays asleep |
| `4540e60`: `RackRelayTest` congests the links for 800 ms, and adds short bursts | The longer load follows the new rule, and fails with a threshold of 800 ms. The bursts were too short to test the rule: a threshold of 5 ms passed. With a new test of 400 ms, thresholds of 400 to 700 ms pass, and 0, 5, 200, 300 and 800 ms fail |

## One failing seed

One of 549,000 seeds failed. In seed 24001254, node 6 finds a segment missing and restarts its replica without state. Meanwhile the leader,
node 2, goes to sleep, since node 6 had reported every entry. A restarted replica wakes its leader with a pre-vote, but node 6 knows only the voters from when it was
created, and node 2 joined later. The node's process did not restart, so nothing else wakes the leader. No answer is wrong. The first ideas were to
ask the voters that the catalog names, or to let a follower forward the pre-vote. [Entry 55](../decisions/55-waking-a-sleeping-leader.md) says why neither is enough, and has the fix.

## A kafkajs reader below the floor

`KafkaFaultsSuite` failed `RECOVERY` once at `ed37edb`, because the kafkajs consumer exited with error 44. Its commit of offset 32,549 was
retried for 5.5 s through a leader's death. Meanwhile the consumer joined again and took the committed offset, 32,381, as its position. The
commit then succeeded in the new generation, the floor moved to 32,444, and the fetch was refused. The server was right at each step, and it
cannot connect the two requests, since a fetch names no group. The driver commits outside `eachMessage`; it now pauses if it joins during a
commit, and restarts once the commit has ended. Any exit of a client is still a violation. The first correction used a seek instead; an
independent review found that this would have hidden a wrong committed offset after a failover, and proposed the restart.
