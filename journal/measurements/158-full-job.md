# The full job

## On one machine with limited links

A tenth of the rate, 15 proxies, 120 readers and flush stalls, with default settings on an otherwise idle 32-core guest. `f40b94fd` took turns with `6d967e5d`,
which adds the reverted changes of entry 155. No run had a wrong answer or an election. Times are in ms, and each cell lists seeds 1, 2 and 3.

| Commit | Readers that finished | Append p50 | Append p99 | Delivery p99 |
| --- | --- | --- | --- | --- |
| `f40b94fd` | 0, 112, 120 | 60, 43, 67 | 2,310, 852, 379 | None, over 18,000, 7,897 |
| `6d967e5d` | 120, 120, 120 | 49, 25, 57 | 352, 455, 442 | 6,750, 4,653, 6,816 |

The guest's processors waited 185 s for their host in the first run, 18 to 31 s in that commit's other two, and 2 to 10 s for `6d967e5d`, which may explain part of the difference. Both targets, 15 and 50 ms, are far off. In the verified runs the
readers were still clearing a backlog from the warm-up, and each run of 41 JVMs took about 1,600 CPU seconds.

## Question

Is that delay the design's, or a shortage of processors on one machine? Only separate machines can tell. The job needs five servers, four producer machines
and 15 machines with a proxy and eight readers each.

## On separate machines

**It is the design's.** Each row is one run of 50 s at 150,000 appends/s with stalls. Servers and reader machines had eight cores, and the round trip was at least
2 ms. The hosts were busy: some machines waited up to three cores for theirs. No run gave a result within a minute of the load's end, so none is verified. Traffic is
from the interfaces' counters, for 10 s in mid-run; the stream is about 154 MB/s. Latencies are one producer machine's, in seconds 20, 30 and 40.

| Build | Received per reader machine, MB/s | Sent by all servers, MB/s | Cores per proxy | Append p99, ms |
| --- | --- | --- | --- | --- |
| `f40b94fd` | 12 to 117 | 1,415 | 0.2 to 0.3 | 136, 410, 170 |
| `6d967e5d` | 30 to 32; two had 93 and 283 | 896 | 0.3 to 0.5 | 67, 61, 194 |
| `6d967e5d` with `limit-readers=false` | 132 to 134 | 784 | 0.9 to 1.2 | 99, 74, 219 |

The appends held their rate at that time in all three. In the first, they ended early, at about 93% of the others' count; the cause was not examined.

- The reverted changes keep nearly all readers at their proxies.
- **The limit on a node's egress to readers starves the proxies.** Without it they get 86% of the stream instead of 20%, and the servers send little more than replication's
  four copies and one for all readers. Entry 155 had cleared that limit, on links without delay. It probably takes the standing delay of replication
  ([entry 150](150-relays-on-separate-machines.md)) for the readers' fault. It should never go below the one copy that the proxies need.
- All proxies then ran at the same 133 MB/s, which suggests one slow stripe or a credit window. That was not isolated.

The machines were held for 31 core-hours.
