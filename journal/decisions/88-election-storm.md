# The election storm and the starved controller

**Problem.** In the [second series](../measurements/83-thousand-nodes.md#the-second-series) at 1,000 nodes, a rack was paused for 30 s under load. No
controller ran, the last log was writable after 42 s, and at other times the controller lost its leadership four times without a fault.

## Elections

**The last logs waited for CPU time, not for a paused node or the controller.** Of the 553 logs that still campaigned after 22 s, 517 had two
voters in the paused rack, and 494 had a replica on one of five machines. They kept electing leaders and losing them. Two rules made that worse.

- A campaign that was won took 0.7 s at the median and 1.3 s at the 90th percentile, but a candidate discarded its votes after 0.5 to 0.75 s, or a multiple of
  that from its second attempt. Of 13,641 campaigns, 5,934 were won, 1,666 had a rival in their term, and 5,144 had none and were
  replaced by their own candidate.
- After 1,515 of the 2,586 step-downs that were analyzed, the same node was elected again.

**Changes.**

1. A campaign keeps its votes until its term ends or has a leader. A voter whose vote is not durable neither starts nor grants a pre-vote, so its
   vote precedes its grant on the connection. No safety rule changes: none reads the clock, and a later term still ends the campaign.
2. A leader waits for eight election timeouts instead of two if its followers that were responsive at the last confirmed round are no majority
   without it.
3. It also does so while it has started fewer than three quarters of the rounds that two election timeouts hold, because its own event loop is late.

The price of 2 and 3 is time. If the lost voters return just when the leader stops receiving, it is replaced after 2.4 s instead of 0.6 s with the
default settings, and its subscribers move as much later.

**Measurements.** Six clusters at a time ran on one 32-core guest, beside a soak test: 45 small-footprint nodes, 450 logs and 135 records/s each, with
their data in memory. After 14 s of load, each was confined to its own cores, and 10 s later a rack was paused for 25 s. The counts cover those 35 s; about
150 elections are necessary. A slash separates runs. The controller's changes are in both later columns.

| Cores | Figure | Before | With 1 and 2 | With all three |
| --- | --- | --- | --- | --- |
| 3 | Every log writable, s | 13.0 / 20.5 / 19.7 / 17.2 | 5.6 | 5.4 / 4.2 / 5.8 / 6.4 |
| 3 | Campaigns | 1,278 / 1,508 / 1,388 / 838 | 376 | 168 / 142 / 184 / 167 |
| 3 | Step-downs without a majority | 465 / 477 / 447 / 268 | 198 | 2 / 0 / 1 / 3 |
| 4 | Every log writable, s | 4.5 | 3.2 | 3.6 |
| 4 | Campaigns; step-downs | 209; 42 | 190; 28 | 149; 0 |

Changes 1 and 2 were measured only together; `OverloadTest` has a scenario for each rule that fails without the changes. The confinement itself started the storm
of the old code, before the pause, so its times include that backlog.

An earlier series confined the nodes after 6 s of load and counted only the pause. It had no change 3.

| Cores | Before: writable, campaigns, elections | With 1 and 2 |
| --- | --- | --- |
| 3 | 16.3 s, 1,494, 563 | 12.3 s, 413, 426 |
| 2 | Over 35 s, 2,767, 571 | Over 35 s, 909, 673 |
| 1 | Over 35 s, 33, 0 | Over 35 s, 182, 139 |

A first series was void, because six clusters on one disk were still creating their logs at the pause. In it, the old code won 0 to 2 of 760 to 791 campaigns,
and the new code 241 to 260 of 427 to 465.

**Wrong guess: change 2 would remove the step-downs.** Most came in the first seconds, from leaders whose four followers had all been responsive. That
led to change 3. A limit on a node's concurrent campaigns, which [journal 54](../measurements/54-rack-loss-timeline.md) proposed, was not tried.

## The controller's start

**Wrong guess: it waited for the paused node.** It logged its start 73 ms after the rack resumed, but loading 10,001 logs never took less than 0.5 s, and that follows
the opening of the session. So the session was open before the rack returned. A stalled subscription would have logged a warning after 10 s.

Its machine had no idle time even before the fault, and its process got 9 to 20% of a core throughout. The load took 100 consecutive iterations of the event loop,
and 29.4 s fits iterations of 0.3 s, in which 670 nodes' reports, retries and pings are served. The iteration time was not recorded, and the
logs cannot exclude that opening the session timed out first, because a failed start was silent. It now logs a warning.

The logs are now loaded on a thread that exists for that task. In the simulator, a start with 2,000 logs took 39 iterations, against 20 with 10 logs; the test now allows a
difference of 7. Larger slices would delay heartbeats, and a disk thread would make the start depend on the disk.

## The controller's leadership

| Loss | What preceded it | Change | In the simulator, before; limit of the test |
| --- | --- | --- | --- |
| Two during creation | A round of the leader balancer, 1.1 and 3.0 s earlier, with 1,238 and 763 calls in one task | 16 calls per 10 ms | 106 calls in 5 ms; 32 |
| The first during repair | One pass planned 64 moves in 1.0 s | 8 plans per pass, not 128, and passes 3 ms apart | 50 records in one append; 16 |
| The second during repair | 0.75 s between the first tick of a new controller and its first move | None | |
| One after the rack's return | The start, which answers all waiting reports of silent nodes at once | 16 probes per 10 ms | 90 probes in 5 ms; 32 |

The second row is proved by the times of the log lines; the others are inferred from the order of events. Rounds with 3,417 and 4,026 transfers deposed nobody.

**Not solved.** None of this was run again with 1,000 nodes. A division of space, the scan for repairs and the plan of the leader balancer are each still one task over all
logs. At an eighth of a core, 65 ms of CPU time is an election timeout, so the controller can still be deposed on a saturated machine. The remedy remains an event loop of its own.
