# A hundred machines again

## Question

[Entry 225](../decisions/225-segments-follow-the-rate.md) removed the flushes that saturated five nodes' disks on one machine. Was that the whole cause on 100 machines, and what limits
1,000,000 records/s now? And what do 1,000 nodes do at 50,000 records/s, which has never been run? Both need about 300 cores.

## One log of 500 partitions

`5cb48022`, on 100 three-core machines that each also ran a load generator, with the settings of [entry 162](162-scale-rows.md). One run, whose rate rose in steps. It verified, and no append failed.
Times are in ms.

| Offered | Seconds | Achieved | Append p50 | p99 | Entry 162: p50, p99 |
| --- | --- | --- | --- | --- | --- |
| 500,000/s | 27 to 37 | Not recorded | 125, and still falling | 17,956 | 219, 19,972 |
| 1,000,000/s | 42 to 60 | 918,436 | 269 | 20,857 | 430, 39,223 |

**The target is missed, and the processors were never idle.** From the first second of the load, the median machine used 2.3 to 2.6 cores and lost 0.3 to 0.4 to its host. It waited
for the disk for under 0.1. While the sessions were being opened it used 0.8 to 1.1, so entry 162's one sample had probably been taken then. The disk's saturation in entry 225 was real, but it was not the whole cause.

- The median follows the compiler: at 500,000/s it fell from 332 to 94 within 22 s. A run of a minute is too short on these machines.
- The 8.2% that are missing match the busiest key's 8.3%. The slowest partition's p99 was 21,889, and that of the quietest tenth 1,156. The backlog began at 250,000/s, when that partition
  took 21 MB/s, and cleared only after the load had ended. Whether its leader's processors or its tunnels were the limit was not separated.
- The run had 494 elections; it does not count the balancer's transfers apart. The baselines of five and ten machines were not run.

## 1,000 nodes

Ten small nodes on each machine and 10,000 logs, whose creation took 33 s. One run, which verified without a failed append. Percentiles are the medians over machines and seconds.

| Seconds | Load | Acknowledged per second | Append p50 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| 15 to 34 | 2,900/s | 2,989 | 15 | 58 | 918 |
| 35 to 50 | The same, with a rack paused | 2,773 | 750 | 2,933 | 23,855 |
| 62 to 68 | 10,000/s | 9,417 | 954 | 3,260 | 18,219 |
| 72 to 90 | 50,000/s | 50,050 | 1,409 | 3,129 | 12,190 |

The counts are by intended time. The last two rows began 12 and 22 s after the rack's return, on machines that were still saturated. The controller's process used 14% of a core.
Ten seconds after the load the median node used 2.1%, which is too early to call idle.

**The rack's loss is no faster:** the 67 probes finished after 6.5 to 24.7 s, 11.9 at the median, against 7.1 to 13.1 in entry 162. They now time one entry per log instead of two, so
that comparison favors this run. There were 8,725 elections, where about 3,300 were needed.

## The seconds of a rack's loss

| Setup | Cores per surviving node | Median log, s | Every log, s |
| --- | --- | --- | --- |
| Simulator, 1,000 nodes, no load | Unlimited | | 0.89 |
| 30 processes at 3 records/s each, on a loaded machine | 0.2 | 0.24 | 1.9 |
| The same, on a quiet and on a loaded machine | 0.1 | 0.47, 0.66 | 5.1, 7.4 |
| The 100 machines | 0.3, shared with tunnels and clients | 5.3 | 24.7 |

Detection and the protocol take 0.9 s, and the rest is waiting for processors. The 100 machines used 1.5 cores before the pause, and 2.5 plus 0.4 of steal throughout it. In the
local run of 7.4 s, 92 of 107 elections had ended after 4 s. In the three late ones that were traced, a round of votes took 1.2 to 1.9 s, and one log then elected twice.

The largest term is the background load. A record of this workload, with its checkpoints and snapshots, costs 14 to 22 ms of CPU on five small nodes, or 57% of the two cores above.
Its profile is flat. During the failover, compiled code had 42% of the samples, the interpreter and the compiler 13% each, and loading and linking 7%. **It was not removed.**

| Tried | CPU per record |
| --- | --- |
| Huge pages; a tenth of the compilation thresholds; more inlining | 11%, 5% and 1% lower, side by side in one run, which is within the noise |
| Iterations of 10 ms, at 50 records/s per node | 3.6 instead of 5.0 ms. Its latency was not recorded |

Left to try: a sleeping replica takes four further turns after an isolated entry, and heartbeats with their replies are most of a failover's frames in the simulator. Each heartbeat also goes to followers that are known to be down.
One local cluster did not finish creating its logs, and a node reported a flush that did not complete. The load average was 770, and its logs were not kept.

## The division of space is not incremental

A round still visits every log, at most once per 100 µs times their number. A change on five nodes reaches about 100 peers and a quarter of 10,000 logs, so a local round would save little, and could
disagree with the full one about evictions. It was not built.

The machines were held for about 10 minutes, or 50 core-hours. A minute and a half of that was lost, because my script stopped the nodes while the first process still deleted its log.
