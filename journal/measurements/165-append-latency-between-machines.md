# Append latency between machines

## Questions

On separate machines, 150,000 appends/s had a p50 of 14 to 18 ms and a p99 of 62 to 98, where a probe had 6 and 10 ([entry 150](150-relays-on-separate-machines.md)).
The simulator and limited links on one machine do not show that tail. Three clusters each had one question:

1. Which stage holds those milliseconds, and what does each suspected change gain by itself?
2. Does a window of 32 batches, or batches of equal size, remove the producer's share? What do the remaining candidates then gain?
3. With default settings and stalls, what is the latency with each server leading, beside the probe, release 0.2.0 and Kafka?

The setup is that of entry 150. **These machines were far less steady.** Servers waited for up to 3.7 of their 8 cores, changing by the minute, and an empty packet's
round trip under load was 5 to 7 ms. Within five minutes, the probe had 30 / 127 and 414 / 681 on the same machines. A trial build therefore switched all processes
between the variants every 3 s; its patch is in the commit "Keep the trial of append stages in history". Each figure below is the median of 4 to 6 such intervals, without stalls. Times are in ms, as p50 / p99.

## Stages

| Stage, at 150,000/s on the second cluster | Before | With the [new window](../decisions/166-session-window.md) |
| --- | --- | --- |
| Oldest record of a batch waits in the producer; machine with the busiest producer | 14.3 / 44 | 1.7 / 12 |
| The same on another machine | 5.4 / 36 | 2.3 / 13 |
| Producer to leader and back, by subtracting the medians | 6 to 12 | 6 to 7 |
| Leader's queue | 0.1 / 3 | 0.1 / 2 |
| Leader to a relay, and its receipt | 6.6 / 19 | 7.7 / 59 |
| The same through that relay to a second follower | 10.5 / 30 | 10.7 / 64 |
| Follower's flush | 1.0 / 6 | 1.1 / 5 |
| Entry to commit | 16.1 / 34 | 14.7 / 94 |

The right column's intervals met slow periods of the hosts; the five other variants with equal batches had a commit p99 of 24 to 49.
The only large stage that the probe lacks is the producer's queue. The rest is five one-way trips, a flush, and the wait for the slowest of the last few routes.

## Candidates

Each was changed alone. Most differences are smaller than those between one variant's intervals.

| Change | Measure | With it | Without | Verdict |
| --- | --- | --- | --- | --- |
| Relaying for all followers, 150,000/s | Append | 24 / 67 | 27 / 51 | No gain: by then `auto` relays for all |
| Runs of 0.33 ms, which splits entries | Commit | 19.2 / 46 | 15.5 / 43 | No gain, and twice the resends |
| 64 rounds in flight | Commit | 17.8 / 44 | 15.5 / 43 | No gain |
| No resend before 60 ms | Commit | 24.5 / 87 | 15.5 / 43 | Worse, so resends do cut the tail |
| A resend at 1.25 times the latency | Resends per interval, overloaded | 1,788 | 58 | Worse |
| Relay cost by latency: sum, or maximum | Commit | 16.4 / 64, 17.6 / 36 | 15.5 / 43 | No gain |
| CUBIC for BBR | Commit | 15.0 / 42 | 15.5 / 43 | No gain |
| `TCP_NOTSENT_LOWAT` of 64 KiB, 40,000/s | Commit | 4.8 / 11 | 5.5 / 18 | Not adopted: within the other variants' spread, and the queue above the socket has the same order |
| A second copy by another relay, 40,000/s | Commit | 5.6 / 15 | 9.1 / 28 | A gain over one relayed copy, but it needs twice the bandwidth, and only equals the default's 5.5 / 18 |

At 40,000/s, which direct sends carry, about half the runs were relayed. A host's pause of 25 ms looked like congestion, and the next pause made the trial of direct sends fail.
A link that has carried the present load for 250 ms now needs a backlog of 100 ms. In the simulator that keeps a delay of 45 ms from causing any relaying; its gain
between machines was not measured by itself. Socket buffer sizes were not varied.

## Default settings

The third cluster, with stalls and three readers. Each row is one run of 28 to 36 s, measured from second 16, and each of Tidemark's verified.
"Waiting" is the number of cores that the leader's machine waited for its host.

| System | Leader | Waiting | Offered | Achieved | Append | Delivery p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 1 | 0.1 | 150,000 | 150,037 | 12 / 40 | 162 |
| | 2 | 1.6 | 150,000 | 150,061 | 22 / 52 | 130 |
| | 3 | 3.7 | 150,000 | 127,047 | 4,301 / 17,220 | 17,269 |
| | 4 | 1.4 | 150,000 | 150,468 | 21 / 171 | 532 |
| | 5 | 3.5 | 150,000 | 148,401 | 1,640 / 10,011 | 10,068 |
| | 1 | 2.2 | 40,000 | 40,002 | 13 / 52 | 65 |
| | 5 | 0.6 | 40,000 | 39,997 | 9 / 28 | 131 |
| | 1 | 1.3 | 200,000 | 201,906 | 59 / 991 | 3,613 |
| Probe, without stalls or readers | 1 | | 150 MB/s | All | 14 / 44 | |
| | 1 | | 200 MB/s | All | 352 / 735 | |
| | 1 | | 260 MB/s | 83% | 1,433 / 2,338 | |
| Servers of 0.2.0, with the present client | 1 | 0.6 | 40,000 | 39,979 | 10 / 33 | 102 |
| | 1 | 0.8 | 150,000 | 150,762 | 88 / 755 | 9,224 |
| Kafka with fsync, no readers, all producers on one 8-core machine | 3 | | 150,000 | 63,301 | 1,799 / 23,757 | |

Kafka's run at 40,000/s with three readers printed no result within 65 s. Its producers shared one link, so its figure is no limit of the brokers alone.

With the same leader, Tidemark is now level with the probe. A leader that loses nearly half its cores does not hold the rate, and keeps leading, since it still commits
more than a quarter of what a link probe measures. Such a leader sent 1.6 to 1.75 copies. Readers' stripes are a part of that; sending one copy, or handing over, is the next step.
