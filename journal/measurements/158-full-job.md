# The full job

## On one machine with limited links

A tenth of the rate, 15 proxies, 120 readers and flush stalls, with default settings on an otherwise idle 32-core guest. `f40b94fd` took turns with `6d967e5d`,
which adds the reverted changes of entry 155. No run had a wrong answer or an election. Times are in ms, and each cell lists seeds 1, 2 and 3.

| Commit | Readers that finished | Append p50 | Append p99 | Delivery p99 |
| --- | --- | --- | --- | --- |
| `f40b94fd` | 0, 112, 120 | 60, 43, 67 | 2,310, 852, 379 | None, over 18,000, 7,897 |
| `6d967e5d` | 120, 120, 120 | 49, 25, 57 | 352, 455, 442 | 6,750, 4,653, 6,816 |

The guest's processors waited 185 s for their host in the first run, and 2 to 31 s in the others. Both targets, 15 and 50 ms, are far off. In the verified runs the
readers were still clearing a backlog from the warm-up, and each run of 41 JVMs took about 1,600 CPU seconds.

## Question

Is that delay the design's, or a shortage of processors on one machine? Only separate machines can tell. The job needs five servers, four producer machines
and 15 machines with a proxy and eight readers each.
