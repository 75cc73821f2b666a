# What the fixes of format 2 cost

`tidemark bench --workload workloads/stall.json` ran four times each for release 0.1.0 (`45135c7`) and for `7662ab2`, alternately, on one
32-core virtual machine that ran nothing else. All eight runs were verified.

| Commit | Append p99, ms | Server CPU, s per million records | Largest resident memory of a node, MiB |
| --- | --- | --- | --- |
| `45135c7` | 10.0, 5.3, 10.0, 6.8 | 31.9, 37.0, 36.6, 37.3 | 818, 907, 887, 890 |
| `7662ab2` | 8.0, 9.8, 7.9, 6.7 | 38.5, 36.7, 37.8, 37.0 | 938, 930, 919, 902 |

The latencies show no cost: they follow the time that the machine's processors waited for the host's, 1 to 69 s per run. The medians of
CPU time and memory are 2% and 4% higher, which is less than the spread of the release's own runs.

After the last changes to storage and consensus, three alternating runs each gave a p99 of 9.0, 5.6 and 5.7 ms for the release, and 10.1, 5.3 and 6.3 ms for `d92cb88`.
All exited with 0. The whole machine, load generator included, used 856, 898 and 901 s of CPU time against 935, 912 and 934 s: 4% more in the median.

An earlier comparison with `c2e9ea6` said nothing, because its processors waited 480 to 870 s per run. Its p99 was 1,674, 78 and 29 ms for the
release, and 145, 57 and 35 ms for that commit.

By design, and not measured: a command takes one more round trip, a consensus message has 30 more bytes, and an append and a read
message have 8 more. The file of each [bug](../README.md#bugs) names its other costs.
