# A hundred machines

## Question

Partitioned logs, shared segments, designated successors and the controller's own event loop have run only in the simulator and on one machine, which saturates at
150,000 records/s over 500 logs. Does one log of 500 partitions hold 1,000,000 records/s? And is every log of 1,000 nodes writable within 3 s of a rack's loss?
Both need about 300 cores, so the setup is 100 machines with three cores each.

## Results

`a3b7235a`, one run each, on machines joined by tunnels with a round trip of at least 2 ms. Every machine also ran a load generator. Every run verified. Times are in ms.

| One log of 500 partitions, 100 nodes, 100,000 Zipf keys | Achieved | Append p50 | p99 | Elections |
| --- | --- | --- | --- | --- |
| 500,000/s | 486,919 | 219 | 19,972 | 404 |
| 1,000,000/s | 856,401 | 430 | 39,223 | 543 |

The target is a p99 of 100, and 500 separate logs had 877 in release 0.1.0. The sampled machines used only 0.5 to 1 of their three cores. The busiest key is 8.3% of the load, which
probably explains the p99: its partition's backlog grew throughout. It does not explain the median, which was already about 400 at a tenth of the rate. Here every producer writes
to all 500 partitions, so its batches are tiny. Neither that nor the elections were examined. Creating the log took 0.6 and 2.2 s.

| 1,000 small nodes, 10,000 logs, 2,800/s; a rack is paused for 20 s | Now | Release 0.1.0 | Target |
| --- | --- | --- | --- |
| Until a probe had written to all its logs, in 67 processes | 7.1 to 13.1 s | 7 to 39 s | 3 s |
| Slowest append | 9.7 s | 13.7 s | |
| Controller, % of a core: loaded, idle | 19, 1.1 | | Under 100 |
| Median node, % of a core: loaded, idle | 11.1, 0.9 | | Idle under 1 |

The run had 5,899 elections, and creating the logs took 51 s. A first attempt with `max-bytes=12MiB` did not fit the disks; this one had 6 MiB. Not run: 50,000/s on 1,000 nodes,
and the baselines of five and ten machines. The machines were held for about 125 core-hours, a third of it idle while I fixed two tests.
