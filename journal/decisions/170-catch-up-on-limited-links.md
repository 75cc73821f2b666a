# Catch-up on limited links

**Problem.** In the simulator a returning follower delayed appends by up to 1 s ([entry 110](110-route-planner.md)), and the test's limit of 25 ms had become an
expected failure. Smaller window factors had not helped, because the window was not what limited the sender.

A trace of every run showed 7 MB leaving for the follower within one turn, against a window of 128 KiB.

| Cause | Change |
| --- | --- |
| Runs get their routes at the end of a turn, and the window counted only routed bytes | It also counts that turn's runs |
| The window is at least twice the appends of one latency, and its own queue raises the latency. The late receipts after a pause took it to 8 MiB | The latency counts for at most twice its target, plus 5 ms per second of the catch-up, so that a slow source still ends |
| Near the end, no relay had reported a run yet, so its entries went through a committing follower a second time | Only a relay that has the run, or the follower itself, is a candidate |
| The first 2 MB went directly, in messages that held the leader's interface for 18 ms | While any current follower is relayed, a catch-up starts with relays |
| A trial of direct sends took one of three relays out of use | Trials wait, for up to 32 s, while a follower is down or behind |
| The leader sent a third of the backlog | Its own route costs four times as much |

Simulated ms on links of 6 to 13 MB/s at 15 MB/s, for seeds 1, 2 and 5, or 1 to 3 in the first two rows with two followers, and 1, 2, 4 and 5 in the last. Each row adds to the one above.

| Change | One follower returns, p99 | Two return at 70% of the load, p99 | A paused follower resumes, slowest append |
| --- | --- | --- | --- |
| Before | 51, 36, 28 | 262, 119, 50 | |
| Counting the turn's runs | 6.1, 5.1, 22 | 8.7, 5.7, 5.2 | 306, 19, 28 |
| Bounding the latency | 10.6, 5.2, 5.2 | 8.9, 5.5, 5.7 | 36, 19, 30 |
| No entries through committing followers | 5.1, 4.8, 4.8 | 8.9, 5.4, 5.4 | 36, 19, 30 |
| **All** | 13.9, 4.9, 5.3, 4.8 | 8.1, 5.6, 13.6, 5.9 | |

The last three changes matter in the test's own scenario, whose load begins at once while the follower is down. Its p99 was 27.4 without them, 27.6 with the first, 16.6
with two and 5.3 with all.

**On fast links** every catch-up ends up relayed, because it fills its window whatever the bottleneck is. Runs were then one entry long, and the leader and a relay each read
it from disk, one at a time. Two replicas on one machine received 85 MB/s each while the log grew by 150. The sender now reads 1 MiB ahead, and while no current follower is relayed
it sends what it has read directly, until that route has a queue.

## After a stall

The append rate that the planner measures fell to nothing while a majority's disks stalled, so it returned to direct sends just before the backlog arrived. It now keeps its
rate while commits wait. With one follower down and two stalled for 300 ms, the slowest append fell from 1,080, 732 and 685 to 704, 657 and 647.

| Also tried | Slowest append |
| --- | --- |
| Resend timeouts that grow with the route's queue | 714, 740, 647 |
| A window of 400 kB for new entries | 712, 663, 601, but the backlog lasted far longer |

## What failed, and what remains

- Postponed trials first all became due in the turn in which the follower rejoined, for a p99 of 37 to 129. Each is now drawn again.
- Postponing them only during the catch-up left the test at 27.6.
- After a load step with a follower down, a second follower can stay so late that it is no relay, and the leader then sends it a copy of its own. A failed trial used to end that state by accident.
  In two of four seeds of the test's scenario the p99 is still 47 and 78, and in the second the catch-up takes over 2 s.
