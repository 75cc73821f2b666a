# A starved leader hands over

## Problem

On separate machines, a leader whose host withheld about half its cores fell 10 to 17 s behind and kept leading ([entry 165](../measurements/165-append-latency-between-machines.md)).
That failed the full job ([entry 160](../measurements/160-full-job-on-machines.md)). The rule for slow links wants a voter whose probe is four times as fast as the log's
own traffic, which no probe of 128 KiB is at 130 MB/s.

## Options

| Signal | Verdict |
| --- | --- |
| Drop the comparison with the log's traffic | The leader's probe waits behind its own load, so every saturated leader would hand over |
| Try another leader whenever commits stay slow, and compare throughput | Causes elections under every overload, and the throughput also depends on what producers offer |
| Steal in `/proc/stat`, or the run queue's delay | Each misses a cause (pauses, quotas, other processes), and the simulator has neither |
| Spin for a time, and count the gaps | Sees every cause, but takes a core from a node that lacks one |
| **The delay of a chain of 2 ms timers on each event loop** | Sees every cause, costs 200 wakeups per loop, and runs in the simulator |

All but the last were rejected by reasoning. The result is the median of the loops, since a loop that the log saturates would be late on any leader.

## Design

The commits of 150 ms that start link probes also start this one. The leader measures itself for 400 ms, and asks the voters only if it has waited for a fifth of that.
A voter qualifies with at most half the leader's delay, and within an eighth of the probe of the best voter. It must qualify in every probe for `leader-stall-timeout`.
`ProbeSeries` holds that evidence for both kinds of probe, and each transfer quadruples the time that the same replica needs for its next.

That backoff alone still let the leadership move back and forth when the load starves whichever node leads, as equal container quotas do: in the simulator, two nodes exchanged it
four times in 45 s. A node that hands over therefore reports at least its delay as a leader for five minutes. The leadership then visits each node at most once, and stays.
Ending the search at the second starved leader was rejected, because a host can also withhold cores only from a guest that uses many.

## Results

Five processes on a loaded machine, at 60,000 appends/s. From second 8 of 24, the leader shares one core with busy processes. Each row is one run, and verified.

| Busy processes | Handover | Append p50 / p99 / max, in ms |
| --- | --- | --- |
| 3 | None: the leader held the rate | 35 / 157 / 268 |
| 11 | After about 3 s | 7 / 2,687 / 3,031 |

On separate machines a starved leader handed over too ([entry 207](../measurements/207-full-job-for-ten-minutes.md)). [Entry 216](216-relays-under-faults-and-overload.md) has the copies that such a leader sends.

## Limits

A starved leader that commits within 150 ms stays. The controller's balancing does not probe processors, so with many logs it can return one to a starved node, which then needs
8 s, 32 s and so on to give it up.
