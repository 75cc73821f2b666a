# 205 The target rows on one machine

Three series, each on a fresh 32-core AMD EPYC guest that ran nothing else, with default settings. Every run is listed.
Times are in ms. "Steal" is the CPU seconds in `/proc/stat` that the host withheld during the run, summed over all cores.

## The emulated job

Five servers, 60 producers and 120 checkpointing readers run in network namespaces, at 15,000 appends/s on links with a tenth
of the bandwidth between machines. Each server's flushes stall for 300 ms about every 5 s. Each of the 15 reader hosts has a
proxy unless the row says otherwise. The warm-up lasts 15 s, and a pause 3 s. Each fault ran once.

Commit `ccf7ddac`, 30 measured seconds. It precedes the session window of 32 batches (`4635b857`).

| Run | Seed | Result | Append p50 / p99 / max | Delivery p50 / p99 / max | Steal |
| --- | --- | --- | --- | --- | --- |
| Full job | 1 | Verified | 13.0 / 63.0 / 115 | 36.9 / 132 / 291 | 89 |
| Full job | 2 | Verified | 7.3 / 45.1 / 99 | 24.2 / 101 / 198 | 11 |
| Full job | 3 | Verified | 6.8 / 229 / 459 | 23.2 / 680 / 1,655 | 72 |
| Proxy paused | 4 | Verified | 5.6 / 35.1 / 202 | 22.5 / 248 / 2,884 | 63 |
| Proxy killed | 5 | Verified | 5.0 / 55.6 / 246 | 18.4 / 406 / 1,892 | 33 |
| Unlimited links, no proxies | 1 | Verified | 3.1 / 13.3 / 44 | 5,243 / 15,139 / 22,020 | 3 |

Commit `fe91c86a`, 24 measured seconds.

| Run | Seed | Result | Append p50 / p99 / max | Delivery p50 / p99 / max | Steal |
| --- | --- | --- | --- | --- | --- |
| Leader killed | 1 | Verified | 5.3 / 130 / 324 | 18.0 / 256 / 533 | 7 |
| Leader paused | 2 | Verified | 9.5 / 395 / 606 | 29.3 / 467 / 778 | 65 |
| Follower killed | 3 | Verified | 5.3 / 118 / 293 | 19.2 / 186 / 447 | 19 |
| Follower paused | 4 | Verified | 4.5 / 51.7 / 289 | 16.6 / 188 / 354 | 92 |
| Rack killed, 10,500/s offered | 5 | Verified | 3.6 / 287 / 461 | 12.9 / 338 / 524 | 2 |
| No proxies | 6 | Incomplete | 3.1 / 11.5 / 98 | At least 36,962 / 41,419 / 42,730 | 1 |

- Every run acknowledged at least 99% of the offered rate, and none had a violation.
- **The full job misses both latency targets:** the median p99 is 63 against 15 for appends, and 132 against 50 for delivery.
  The run with little steal misses them too. A run uses about 18 cores on average, including its start, so CPU contention may contribute.
- The slowest append meets its limit when the leader is killed (400) or paused (750). **It misses the limit of 150 for
  followers and proxies.** The runs do not separate the fault from coinciding disk stalls, which alone can block a majority.
- Without proxies the limited links cannot carry 120 readers. They get 3,911 records/s each, and appends keep their rate.
  No run with 3 readers was made, so the ratio of the append latencies is unknown.
- **Delivery on unlimited links regressed:** p99 is 15 s, where an earlier run of `46d82978` on another guest had 18 ms. The readers
  were catching up during the measurement, at 19,922 records/s each. The cause was not examined, and the run was not repeated;
  the limit on readers' egress is the first candidate.

## Peak, stall, conditions and filters

`bin/tidemark bench --workload FILE`, with the files of `workloads/` shortened to 35 s, of which 15 s are measured. Each of three
rounds ran `stall` and `peak` on `94188473`, then `peak`, `conditions`, `stall` and `filters` on `a3b7235a`. A cell lists the rounds,
whose seeds are 1, 2 and 3. All 18 runs were verified, at 149,468 to 150,268 appends/s and without an election.

| Workload | Commit | Append p50 | Append p99 | Append p99.9 | Delivery p99 | Server CPU s per million | Largest RSS, MiB | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `94188473` | 4.6 / 3.7 / 2.2 | 1,497 / 10.4 / 5.9 | 1,684 / 14.7 / 11.9 | 1,520 / 12.8 / 8.3 | 43.2 / 37.2 / 37.5 | 861 / 886 / 877 | 74 / 44 / 1 |
| `peak` | `a3b7235a` | 4.6 / 2.5 / 2.0 | 15.7 / 9.9 / 4.8 | 21.7 / 17.8 / 6.6 | 21.4 / 12.7 / 7.0 | 41.4 / 39.1 / 38.5 | 1,006 / 1,007 / 1,003 | 153 / 14 / 1 |
| `stall` | `94188473` | 7.7 / 2.6 / 2.2 | 191 / 7.9 / 6.0 | 248 / 11.7 / 11.6 | 197 / 10.4 / 8.3 | 29.4 / 38.5 / 37.1 | 859 / 852 / 877 | 24 / 19 / 0 |
| `stall` | `a3b7235a` | 2.6 / 2.1 / 2.2 | 8.9 / 5.6 / 6.1 | 13.6 / 8.3 / 10.1 | 11.7 / 8.0 / 8.4 | 39.0 / 37.5 / 38.2 | 1,007 / 1,029 / 1,032 | 24 / 0 / 0 |
| `conditions` | `a3b7235a` | 3.2 / 2.5 / 2.2 | 8.4 / 436 / 5.7 | 12.7 / 597 / 10.1 | 11.2 / 453 / 8.0 | 38.7 / 41.4 / 37.9 | 953 / 1,057 / 1,025 | 52 / 2 / 1 |
| `filters` | `a3b7235a` | 4.5 / 2.6 / 2.8 | 11.5 / 6.7 / 7.1 | 17.3 / 11.4 / 10.1 | 16.6 / 11.0 / 11.3 | 68.2 / 65.9 / 69.2 | 1,121 / 1,035 / 1,085 | 80 / 1 / 3 |

- Logs that use no new feature show no higher latency. The median CPU cost is 3 to 4% higher, inside the old commit's range,
  and the largest node uses 120 to 180 MiB more memory. `stall` misses its target of p99 ≤ 4. At most two disks stalled at once.
- `conditions` has a p99 20% above that of `peak` in the only round without much steal. **One run had a p99 of 436 with almost no steal,
  which is unexplained.** The old commit had two similar runs, so the shared disk is a candidate, but it was not measured.
- Filtered readers and shards received 1.01 to 1.02 bytes per matched byte; the target is 1.2. The table has the filtered
  readers' delivery latency, and the shards' p99 is at most 0.3 higher.
- `bin/tidemark demo` on `a3b7235a` passed all five checks in 51 s.
