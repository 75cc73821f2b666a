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
54 s. Its return exposed the accept backlog of [journal 86](86-overload-after-rack-loss.md).
