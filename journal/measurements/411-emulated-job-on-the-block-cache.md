# The emulated job on the block cache

The main job at a tenth of its rate on one 32-core machine: five nodes, 60 producers, and 15 hosts with a proxy and eight
readers, each host in a network namespace with links of a tenth of the measured rates, as in
[entry 304](304-where-the-time-goes.md). Every flush stalls for 300 ms about every 5 s. **Each row is one run,** so differences
of a few tens of percent in a p99 mean nothing. Times are in ms. *Host wait* is the time for which the machine's processors
waited for their host, for the runs of one call together.

| Run | Build | Result | Append p99; max | Delivery p50; p99 | Host wait |
| --- | --- | --- | --- | --- | --- |
| No fault | Release 0.4.0 | Verified | 39; 133 | 24; 120 | 8 s |
| | First version | Verified | 35; 84 | 32; 89 | 10 s |
| | Second, with loop turns of 1 ms | Verified | 33; 96 | 33; 102 | 20 s |
| | Second, with 3 ms | Verified | 36; 83 | 34; 95 | |
| All readers pause for up to 30 s | First | Verified. The nodes sent 90 MB/s, as without a pause | 56; 236 | At the end 28; 94 | 3 s |
| Five hosts pause for up to 30 s | First | **Lagging,** by [duplicates](../decisions/410-block-cache.md#what-went-wrong) | 10; 96 | Others 23; 67. At the end 28; 19,923 | 3 s |
| | Second, with 2 ms | Verified | 24; 124 | Others 29; 86. At the end 28; 77 | 54 s |
| A proxy pauses for 3 s | Between the two | Verified | 110; 241 | At the end 40; 455 | 355 s |
| A follower pauses for 3 s | Between the two | Verified | 258; 492 | 57; 557 | |
| The leader pauses for 3 s | Between the two | Verified | 397; 643 | 73; 631 | 197 s |
| A proxy is killed for good | Second, with 2 ms | **Incomplete:** eight readers were up to 35 s late | 36; 144 | At the end 28; 185 | 111 s |
| The leader is killed | The same | Verified | 183; 309 | 40; 307 | |
| A rack is killed, at 70% of the load | The same | Verified | 1,327; 1,843 | 28; 1,384 | |

The killed proxy's readers use a proxy on another host. That needs eight copies on a link that carries 1.5, and the sharing
of blocks within a process evidently did not apply to them. The append times of the runs with a long host wait say little.
With a rack killed, every stall of the three remaining disks stops all appends; the 1.8 s were not explained.

## Where the processors go

CPU seconds of whole runs without a fault, which include the start of each process and 45 s of load.

| | Proxies | Readers | Nodes | Producers |
| --- | --- | --- | --- | --- |
| Release 0.4.0 | 490 | 408 | 302 | 163 |
| First version | 405 | 380 | 315 | Not counted |
| Announcements sent with parts | 401 | 366 | 324 | 173 |
| And loop turns of 3 instead of 1 ms | 334 | 364 | 331 | 172 |

The proxies take about 70% of their earlier time, where half was the aim. The turns are 2 ms long, with which most fault
runs were made. The cost follows wakeups and not bytes: at ten times the rate, on separate machines, a proxy took 0.7 to 1.4
cores, against about 0.5 here. No profile was taken. The append p99 is three times its target of 12 with either release;
entry 304 found that threads wait for a core on this machine.

## A killed proxy

A congested reader of a proxy on another host now fetches blocks, which the readers of its process share. The two builds ran alternately, with seeds 1 to 3.

| Build | Result | Delivery p99 | Append p99; slowest |
| --- | --- | --- | --- |
| Before (`a1b313c4`) | 112 of 120 readers finished, each time | 12,714, 13,697, 13,173 | 45, 39, 43; 100, 101, 103 |
| After (`102e962e`) | Verified, each time | 134, 270, 399 | 43, 39, 108; 103, 259, 287 |

The nodes then send a second copy, and two of the three slowest appends rose. Whether that or coinciding stalls caused it was not separated.
