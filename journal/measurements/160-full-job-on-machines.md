# The full job on separate machines

## Question

The simulator reproduces the proxies' common rate below the stream's, and the flat trees of [entry 159](../decisions/159-flat-forwarding.md) remove it there. It charges
no CPU time, has no TCP, and does not run the limit on readers. Do 15 proxies with eight readers each hold 150 MB/s at a real round trip, and through faults?
That is 18 GB/s and about 60 cores, which one machine does not have.

## Runs

Five 8-core servers with 300 ms flush stalls, four 4-core producer machines, and 15 8-core machines with a proxy and eight readers each. The rate steps from 30,000 to
150,000 records/s at second 8. Each line is one run of 40 to 50 s, on six clusters in turn. The builds had a trace of each proxy's sources, and from the fifth run on also
the session window of entry 166 and the deliveries of entry 190 before those were merged. In every cluster some machines waited two to four cores for their host.

| Build | Result |
| --- | --- |
| Flat trees | Collapsed at the step; a proxy ran out of memory. At 90,000/s all 15 held, and the slowest delivery of a second took 0.1 to 1.1 s |
| Own slots run ahead | Held for about 4 s, until proxies ran out of memory |
| The same with 1 GiB of direct memory | Held for about 10 s; then one slow host stopped all others |
| Replacement after 0.2 s | Held for about 12 s |
| Trials, and pacing by the fastest reader | Collapsed at the step. On those machines, a probe that forwards filler bytes delivered everything at a p99 of 147 to 302 ms |
| Backups | Held for 4 s; then a frozen host became a stall of 1.5 s everywhere |
| One rule for late peers | Collapsed at the step. With `limit-readers=false`, three hosts held, and the appends did not |
| Pacing by the slowest reader | 13 of 15 hosts held. I replaced the other two, which waited 2.2 and 2.7 cores; in the next run two different ones fell behind |
| `ccaf138b`: also a thread of its own for receiving | **Verified:** 148,430 appends/s, and as many for each of 120 readers. Append p50 76 ms, p99 1,529; delivery p50 168, p99 1,634 |
| The same for ten minutes, on the same machines | **Failed.** The appends were seconds behind from the step on. Six hosts fell behind for good, and the log was full after two minutes |

In the verified run no proxy was more than 0.5 s behind the log. Each used 0.9 to 1.6 cores and at most 429 MiB, and its machine 2.5 to 4 cores, of which the tunnels take one.
The servers together sent 5.2 copies of the stream, replication included. The latency is the appends': the leader's machine waited 1.9 cores for its host, as in
[entry 165](165-append-latency-between-machines.md), where such a leader fails without any proxy.

The long run shows the two remaining causes. A leader that cannot carry the load keeps leading. And readers that miss their proxy's cache, here probably while that leader's
backlog drained, are fetched from the replicas' disks at 15 to 35 MB/s per host, so they never return ([entry 161](../decisions/161-slow-hosts.md#what-remains)).

Two more runs used `355f25ac`, without a trace, on a seventh cluster:

| Run | Result |
| --- | --- |
| Ten minutes at 150,000/s | **Failed.** The leader waited 2.3 cores, and was behind from the step on. All proxies were current after a minute, but the log was full at second 75; one host received a third more than the others, so its readers had probably missed the cache |
| TLS at 80,000/s for 70 s; one proxy paused for 3 s, and later another killed | Verified, without an election. Append p50 26 ms, p99 98, slowest 275. The slowest delivery of a second took 0.1 to 0.3 s before the faults, up to 1.3 s after the pause, and grew to 8 s after the kill |

All runs together took about 120 core-hours.
