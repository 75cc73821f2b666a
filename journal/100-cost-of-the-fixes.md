# What the fixes of format 2 cost

`tidemark bench --workload workloads/stall.json` ran three times each for release 0.1.0 (`45135c7`) and for `c2e9ea6`, alternately, on one
32-core virtual machine. All six runs were verified.

| Commit | Append p99, ms | Server CPU, s per million records | Largest resident memory of a node, MiB |
| --- | --- | --- | --- |
| `45135c7` | 1,674, 78, 29 | 21.6, 25.9, 27.3 | 770, 744, 799 |
| `c2e9ea6` | 145, 57, 35 | 25.4, 27.6, 27.6 | 779, 759, 803 |

The host was busy: the machine's processors waited 480 to 870 s per run for the host's, less with each run. The latencies therefore follow
the order of the runs and show no cost. Each pair has more CPU time for the newer commit, by 17%, 7% and 1%, which is within the drift
between runs. A quiet host is needed to say more.

By design, and not measured: a command takes one more round trip, a consensus message has 30 more bytes, and an append and a read
message have 8 more. The file of each [bug](README.md#bugs) names its other costs.
