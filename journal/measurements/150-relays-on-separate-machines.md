# Relays and stripes on separate machines

## Question

On one machine with limited links, `946db418` holds a tenth of the rate, with three readers current. Those links have no delay, and that rate needs
little CPU time. Do the route planner's windows and timeouts, and the stripes', hold 150,000 appends/s at a real round trip, with each server leading?
The smallest setup for that has five 8-core servers, four producer machines and three reader machines.

## Replication

`946db418` with default settings, 60 producers, three readers and 300 ms flush stalls on every server. The machines were joined by tunnels with a round trip of
about 3 ms, and the clients had four cores each. The data was on the separate volume. Each row is one run of 42 to 45 s, measured from second 20, and each verified.
Server 1 waited 0.6 to 3 cores for its host in the first seven runs. Times are in ms.

| Leader | Appends/s | Append p50 | p99 | p99.9 | Delivery p99 |
| --- | --- | --- | --- | --- | --- |
| 1 was asked to lead; the traffic shows that 5 led | 150,031 | 16.3 | 62 | 118 | 105 |
| 2 | 150,195 | 18.3 | 66 | 108 | 103 |
| 3 | 150,032 | 15.9 | 98 | 183 | 189 |
| 4 | 149,807 | 18.4 | 70 | 106 | 112 |
| 5 | 150,007 | 14.0 | 80 | 140 | 131 |
| 2 | 40,035 | 7.2 | 15.6 | 62 | 27 |
| 2, no stalls | 150,076 | 16.6 | 64 | 103 | 89 |
| 2, one reader | 150,000 offered | 15.1 | 58 | 136 | 82 |
| A probe with adaptive relays and filler bytes; server 1 leading, no stalls or readers | 150 MB/s | 6.0 | 10.2 | | |

The rate holds. The p99 misses its target of 50, and is six to ten times the probe's. Neither stalls nor readers explain that, and nor does CPU time: the leader's
process used 1.2 cores. Most single seconds have a p99 of 35 to 60, so the delay is a standing one. With one reader the leader sent 235 MB/s, so some follower was
still served directly. The suspects, none of them measured, are links that stay direct while nearly full, runs of 150 KB with two store-and-forward hops, and the
busiest producer's window of eight batches.

Runs with `rack-relay=rotate`, at a higher rate and with release 0.2.0 gave no result. My script replaced the cluster without waiting for all machines, and its steps then
ran at different times; probably clients had pinned the old cluster. Stop all nodes in one step, and start them in the next. The machines were held for 15.7 core-hours.

## On one machine

`f40b94fd` on an otherwise idle 32-core guest; every run verified. With limited links, a tenth of the rate and three readers, seeds 1 to 3 had an append p99 of
5.9, 8.1 and 6.0 ms, and a delivery p99 of 11.5, 30.8 and 11.9. Both meet their targets, 10 and 50.

| `stall`, alternating | Append p50 | p99 | CPU seconds per million | Seconds of waiting for the host |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 5.4, 2.6, 2.5 | 284, 7.4, 9.5 | 33, 38, 38 | 273, 8, 4 |
| `f40b94fd` | 3.2, 2.7, 3.2 | 9.7, 7.3, **1,263** | 37, 39, 34 | 41, 19, 20, with the run on limited links |

The last run is unexplained, so these do not show that one machine is as fast as before.

## Before the route planner

Five nodes and an 8-core client, joined by tunnels that use the machines' own cores and have a round trip of about 3 ms. Machines
differ in speed by a factor of two, and the leader's machine decides the result. The workload is `peak` with
`bench --bootstrap --log-set retain-bytes=256MiB`, 40 s long and measured from second 20. Times are in ms.

| Cores per node | Appends/s | Readers | Commit | Append p50 / p99, by run |
| --- | --- | --- | --- | --- |
| 4 | 40,000 | 3 | `823c09f` | 9 / 18, 13 / 28, 19 / 48, 27 / 100, 36 / 104; each node led once |
| 4 | 40,000 | 3 | `d9a0c1f` | 9 / 19, 10 / 21, 13 / 33, 11 / 36, 33 / 92; each node led once |
| 4 | 60,000 | 1 | `d9a0c1f` | 12 / 38 |
| 4 | 80,000 | 1 | `b0c78c6` with the present relay rule | 13 / 27 |
| 4 | 110,000 | 1 | The same | Overloaded, at 31,000 and 92,000/s |
| 8 | 40,000 | 3 | The same | 7 / 15, 8 / 15, 15 / 43 |
| 8 | 55,000 | 1 | The same | 22 / 38 |
| 8 | 100,000 to 150,000 | 1 | The same | Overloaded in four runs, at 60,000 to 95,000/s |

The goal, a p99 of 25 ms at 40,000/s on 4 cores, is met in three runs of these ten. In three others, readers fell 6 to 11 s behind.
No size holds 150,000/s, because each follower and reader needs 150 MB/s on one link. One TCP stream between two nodes carries 54 to
130 MB/s, and one node sends 195 to 387 MB/s to four others.
