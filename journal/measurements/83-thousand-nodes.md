# Measuring 1,000 nodes on 100 small machines

**Problem.** The controller had run 1,000 nodes only in the simulator, where a task takes no time. The question was which
costs grow with the cluster when CPU time is real.

**The baseline.** Ten nodes on one machine would use no network, and ten nodes on ten machines would have ten times the CPU
of a node in the large cluster. The baseline is therefore ten independent clusters of ten nodes on ten machines. Every size
has ten processes, 500 replicas and the same load on each machine, so only the size of the cluster differs.

**Wrong guesses.**

- The first rate was 100 records/s per machine, a fifth of what the workload file had. It already used 2.4 to 2.6 of three
  cores, of which 0.9 to 1.0 were not in Tidemark's processes but in the machines' network tunnels and kernels. The final
  rate is 30. An append to a quiet log wakes five cold processes without an optimizing compiler, and costs tens of
  milliseconds of CPU; one to a busy log is batched.
- All runs at that rate were `incomplete`. The workload read a tenth of the logs, and once retention ran, the others were
  cut before the final read. It now reads every log, which adds 100 subscriptions and their pings to each machine.
- A sweep was meant to find each size's highest rate. There is no sharp limit, because batches grow with the queue. These
  figures are from the first workload, two runs each, as the median latency in ms of steps of 10 s:

| Records/s per machine | 100 | 200 | 400 | 800 | 1,600 | 3,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Ten clusters of 10 nodes | 21 / 24 | 121 / 136 | 221 / 260 | 328 / 506 | 449 / 651 | 864 / 971 |
| One cluster of 100 nodes | 19 / 23 | 243 / 498 | 524 / 762 | 795 / 954 | 1,044 / 1,270 | 1,589 / 1,909 |

Both kept up to 1,600. At 3,200, the small clusters acknowledged 98 to 100% and the large one 94 to 95%; the rest was
refused by full logs, whose snapshots came every 20 s, or had an unknown outcome. A node of a 10-node cluster has 9 peers and
one of a larger cluster about 24, so the same messages share fewer socket writes. That is the probable cause of the
difference; a run with fewer peers per node would test it, and was not made.

**A mistake that found a bug.** The script that was to resume a paused rack after 10 s failed, and the rack stayed paused for
54 s. Its return exposed the accept backlog of [journal 86](../decisions/86-overload-after-rack-loss.md).

## The first series

These runs predate [probes](53-probes-and-idle-cost.md), [precedence among candidates](54-rack-loss-timeline.md) and the fix of the accept loop.
The load kept 1.7 to 2.2 of the 3 cores busy. Every run is listed.

| Nodes, logs, machines | 10, 100, 10 | 100, 1,000, 10 | 1,000, 10,000, 100 |
| --- | --- | --- | --- |
| Records/s in all; per node | 30; 3 | 300; 3 | 3,006; 3 |
| CPU of a machine's nodes, in cores | 0.95 / 1.02 | 1.08 / 1.07 / 1.06 | 1.13 |
| Records per CPU second, against 10 nodes | 100% | 92% | 87% |
| Append p50, ms | 12 / 13 | 15 / 14 / 13 | 23 |
| Append p99, ms | 585 / 45 | 80 / 120 / 68 | 301 |
| Append p50 at 20 records/s per node, which saturates the machines | 105 / 96 | 211 / 293 | 676 |
| Controller under load: share of a core, kB/s | 2.8%, 12 † | 3.2 to 3.8%, 18 to 20 | 12%, 94 |
| Idle controller; busiest idle metadata follower | 1.2%; 1.5% † | 1.2%; 3.1% | 2.9%; 11% |
| Connections per node under load; of the controller | 44; 25 † | 138; 37 to 84 | 176; 386 |
| Idle node, share of a core | 1.5 / 1.9% | 2.1 / 2.0 / 2.3% | 2.3% |
| Resident memory per node, MiB | 92 | 93 | 111 |
| Creating the logs, s | 3.8 / 10.5 | 19 / 19 / 17 | 31 / 34 / 27 |
| Cold start after `kill -9`, until every log is writable, s | 54 / 44 | 33 / 54 | 58 |
| Every log writable after a rack is paused, without load, s | 2.0 † | 2.8 / 2.4 | 4.7 |

† From 10 data nodes and 5 metadata nodes on five machines.

Two runs under the same load, with `repair-delay=20s`. They acknowledged and verified 575,651 and 715,917 records, and no append
failed.

| Fault | Result |
| --- | --- |
| A rack of 330 nodes is paused | Half of the logs were writable after 2.5 s, and all after 23 / 26 s. The slowest append took 31 / 38 s. The remaining machines were saturated |
| The rack returns after 54 / 30 s | Its replicas took up to two minutes to follow their leaders again, with an append p50 of up to 440 ms. Both runs predate the fix of a [slow accept loop](../decisions/86-overload-after-rack-loss.md) |
| Three of the five metadata nodes are paused for 37 s | Appends, reads and cuts continued: 2,990 records/s, a p50 of 24 ms by the end, and over 5,000 segment deletions by replicas. `log create` failed with `NO_QUORUM`. The controller was stable again 32 s after their return |
| A machine is destroyed, 34 s after the rack's return | Its 502 replicas were rebuilt after 109 s, of which the moves took about 60 s. Some of its logs had no leader for up to 43 s, because their voters in the returned rack were still unreachable |

## 100 nodes on one machine

This table compares commits before and after probes and precedence, which also differ in other ways: 100 small-footprint nodes and 1,000 logs on one
32-core AMD EPYC guest, over loopback. Each column is one run, with 9 s measured under load, and verified its records. The guest waited for
its host's CPUs for 116 s in the first run and 15 s in the second, which favors the second.

| Commit | `9fabed7` | `3062fbe` |
| --- | --- | --- |
| Idle node for 10 s, without regard to scrub passes: share of a core, kB/s | 1.3%, 12.1 | 0.4%, 4.2 |
| Busiest idle metadata follower | 3.5% | 1.1% |
| Node at 3 records/s, share of a core | 7.8% | 5.9% |
| Append p50 and p99, ms | 7.8, 27 | 6.3, 63 |
| Every log writable after a rack is paused, without load, s | 1.68 | 1.25 |
| The same at 300 records/s to 200 more logs, with all nodes confined to 7 cores, s | 4.0 | 4.2 |

## The second series

Commit `8431203` has those three changes; [entry 237](237-runs-before-0.3.0.md#many-nodes) has its figures. The machines were others, so
small differences prove nothing. The CPU of a machine's nodes is from `/proc`, sampled each second, at all three sizes.

| 1,000 nodes | First series | Second series |
| --- | --- | --- |
| Idle node, share of a core | 2.3% | 0.8% |
| CPU of a machine's nodes under load, in cores; records per CPU second against 10 nodes | 1.13; 87% | 0.81; 86% |
| Creating the logs, s | 31 / 34 / 27 | 45 / 36 |
| Every log writable after a rack is paused: without load; under load, s | 4.7; 23 / 26 | 4.9 / 6.2; 42 |
| Replicas without a leader after the rack's return, s | Up to 120 | 13 |
| A destroyed machine's replicas rebuilt, s | 109 | 43 |
| Cold start, s | 58 | 37 |

**Wrong guess: faster detection and fewer split votes would shorten the failover.** Without load, split votes are no longer the tail: 3,354 logs
needed 3,366 elections and 3,900 campaigns. But only 74% had a leader within 2 s and 89% within 3 s, against 71% and 98% before. The probe wakes all
10,000 logs at the instant of the fault, and the median surviving machine went from 0.2 cores to 2.9 of 3, steal included.

**Under load it is worse.** In the 30 s of the pause, the surviving nodes started 13,641 campaigns, and leaders stepped down 2,587 times because no
majority answered. Until 46 s after the pause began, 4,944 logs had 6,393 elections, where the rack had led about 3,300. A log with two voters in the
lost rack needs all three others, so one slow machine stops it. From second 10 to 30, the median machine used 2.7 cores and the four busiest 2.9 to 3.0,
with 0.3 to 0.5 of steal in each. Those four, of 66, had 29% of all step-downs. On 100 nodes the same fault took 4.0 s, with one step-down. The remedies
that [journal 54](54-rack-loss-timeline.md) left to try still apply.

**No controller during the pause.** Its successor was elected after 0.7 s on one of those four machines, and logged its start 29.4 s later, 73 ms after the rack
resumed. No node was listed as down in that time. The cause was not isolated. The start loads the catalog in 100 consecutive tasks, each of which waits for
a starved event loop; the timing also fits a wait for a paused node. Other starts with 10,000 logs took 0.5 to 5.3 s, and 16 s in the cold start. The controller
also lost its leadership without a fault on its node: twice while the first run created its logs, and twice during the repair.

**Mistakes in the procedure.** One more pause of a rack at 100 nodes, without load, gave 4.4 s. Its probes were launched only 1 to 2 s before the fault, so that
figure includes their start and is left out. The ten small clusters were deleted as each machine finished, so two of them verified their records but
printed no summary, and the common idle window is 3 s. The destroyed machine took with it its probe's result for the pause under load, which covers the other 9,852 logs.
