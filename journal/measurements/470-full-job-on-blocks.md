# The full job on the block cache

## Question

The emulated job verifies on the block cache at a tenth of the rate, with caches that cover ten times as long. Does the full job hold
150,000 appends/s for 120 readers, and where does its time go? It delivers 18 GB/s on about 60 cores, so only its 24 machines can answer.

## Method

The layout of [entry 400](400-main-job-at-full-size.md): five servers, four producer machines, and 15 machines with a proxy and eight readers, each with 8 cores, and
a round trip of 2 to 3 ms. `workloads/full-job.json` with only its duration changed, default settings, and data on the root disks. No machine
was replaced and no leader chosen. **Each row is one run, and every run verified.** Times are in ms; the first 20 s are not measured.

These hosts took no steal, unlike those of entry 400, and release 0.4.0 was not run on them.

## Runs on the first set of machines

| Run | Code | Seconds | Append p50; p99; slowest | Delivery p50; p99 |
| --- | --- | --- | --- | --- |
| 1 | Block cache | 120 | 7.9; 52; 189 | 18; 112 |
| 2 | The same, with late readers | 170 | 7.8; 78; 231 | See below |
| 3 | The same, with each node's offsets polled | 70 | 7.4; 61; 167 | 17; 111 |
| 4 | The same, with `rack-relay=rotate` | 90 | 6.9; 34; 183 | 19; 78 |
| 5 | With credit | 90 | 8.2; 68; 459 | 19; 179 |
| 6 | With credit and the longer backoff | 150 | 7.1; 24; 177 | 18; 79 |
| 7 | With rounds per node too, and faults | 220 | See below | |
| 8 | The same, without faults | **620** | **7.8; 36; 312** | **20; 85** |
| | The dissemination probe, by producer machine | 44 | 4.1 to 5.0; 34, 34, 139 and 148 | |

The probe had stalls of its own seed, and another leader than most runs. The delivery times of run 8 have a clock uncertainty of 49 ms.

## The tail came from trials of direct sends

The first guess was that two stalled disks cause it, since they coincide for 3% of the time. Polling each node every 20 ms refuted that. In
the one long episode that it caught, no follower was relayed, the leader sent four copies, and all followers fell 50 to 140 ms behind together, for a second.

A log of `CongestionDetector`'s transitions in run 5 showed 41 congestions in 85 s. Three links carried the stream for 1 to 11 s at a
time. Anything above 1 s counted as a success and reset the backoff to 0.5 s, so they were tried again at once. A quarter of the congestions were noticed only after
100 ms, because a link that has carried the load is first taken to have paused. A relayed follower gets its entries by another route much sooner.

| Option | Append p99 | Decision |
| --- | --- | --- |
| Success after 1 s, backoff up to 32 s | 52 to 78 | Replaced |
| Always relay | 34 | Not the default: at 30,000/s its p50 was 11, against 4.5 to 8 |
| **Success after 60 s, backoff up to 256 s** | 24; 36 for ten minutes | Kept. Run 6 had 16 congestions, 9 of them in its first 7 s |

A fall of the load still ends the relaying at once. The trials remain a timer; a rule would need the leader's total egress, which its logs share.

## Where the time goes, in run 8

| Question | Measured | Limit |
| --- | --- | --- |
| Half of the readers have a record after; 99%; the last | 20; 85; 639. Finishing times were not recorded by host | An append and two hops: about 8 |
| One append: median; slowest 1% | 7.8; 36 | The probe's 4.1 to 5.0; 34 or more |
| The slowest 0.1% | 134 | Three disks stalled together for 0.2% of the time |

| Role, seconds 40 to 600 | Cores of 8: product; kernel and tunnels; steal; idle | Busiest thread | Network in; out, MB/s | Disk read; written, MB/s |
| --- | --- | --- | --- | --- |
| Leader | 1.2; 2.1; 0; 4.7 | 49% | 160; 235 | 8; 162 |
| Followers | 0.7 to 0.8; 1.3 to 1.4; 0; 5.9 | 40 to 43% | 157; 32 to 179 | 6 to 8; 159 |
| Producer hosts | 0.6 to 0.7; 0.2 to 0.3; 0; 7.0 to 7.2 | 34% | 1; 39 | |
| Reader hosts | Proxy 0.7 to 1.3, readers 0.6 to 1.1; 1.4 to 1.7; 0; 3.9 to 5.3 | 20 to 38% | 154; 144 | 0; 0 |

The servers sent 786 MB/s, of which replication is 624, so the readers cost them **1.04 copies.** Each host received one copy, and no proxy wrote to its disk.
A proxy's resident memory stayed at 4.1 GiB, and a node's between 0.9 and 1.1 GiB.

The machines still mostly wait, now for the load. The median append is 1.6 to 1.9 times the probe's. The leader's interface handles 94,000 packets/s, and a follower's 12,000 to 19,000.

## Late readers, run 2

| Pause of proxy and readers | Current after resuming | Meanwhile |
| --- | --- | --- |
| Five hosts, 15 s | After 14 s. One record was 21.8 s late, so a reader waited about 7 s longer than its pause | They received about 310 MB/s each, mostly from their peers. The replicas read under 25 MB/s each from disk |
| All 15 hosts, 5 s | After 4 s | |

The unpaused hosts' delay was not recorded separately.

## Faults, run 7

No session failed. Each pause lasted 5 s. The figures include coinciding disk stalls.

| Fault | Slowest append | Target |
| --- | --- | --- |
| A follower paused | **291** | 150 |
| A proxy paused | **206** | 150 |
| The leader paused | **3,172,** and over 900 for 30 s | 750 |
| The leader killed, and restarted after 10 s | 98; then 309 while it caught up | 400 |

The paused leader's successor was the slowest machine: as a follower, its loop had been 40 to 49% busy where the others' were 27 to 37%. The longest time without
any acknowledgement was 351 ms, so the election was quick and the backlog was not. Choosing a successor by its spare processors is the next step.

## Two runs on a second set of machines

Commit `a1b313c4` adds the proxies' final scheduler, the leader's queue by finish tags, and lost ranges. Both runs lasted 620 s on fresh data directories, had the same
leader by chance, and verified. The clock uncertainty was 50 ms in each.

| Seed | Append p50; p99; p99.9; slowest | Delivery p50; p99; slowest | Servers' egress, MB/s |
| --- | --- | --- | --- |
| 1 | 9.4; **203**; 1,156; 1,757 | 36; **309**; 1,977 | 786 |
| 2 | 8.1; 33; 162; 254 | 28; 108; 553 | 784 |
| The probe afterwards, with that leader, for 44 s | 5.0 to 5.6; 18, 19, 38 and 137 by producer machine | | |

**The first run misses both targets, and its cause is unknown.** In its first six minutes it had episodes of 1 to 6 s, in which a producer machine's median rose to 50 to 130 ms and its p99
to 1.7 s. Its last four minutes look like the second run. No machine reported steal, every server had 4.8 idle cores or more on average, and no thread was above 55%. Run 8 had the same seed
and no such episode. The probe did not run during the episodes, so a slower network and the code that changed since run 8 both remain possible. The next run should poll the
followers' offsets throughout, and alternate with `c77303eb`.

The median delivery rose from 20 to 28 and 36 ms, probably by the proxies' longer loop turns; the clocks cannot resolve that.
