# Fair overload

## Problem

Above a log's capacity, up to five of 60 producers waited for 30 s, and some then got "no majority answered" while all nodes ran. The leader served
batches in their order of arrival, behind up to 32 MiB of uncommitted entries and 64 MiB of proposals. At 20 MB/s that is 5 s for every session.

## Design

| Part | Rule | Reason |
| --- | --- | --- |
| `CommitWindow` | Uncommitted bytes are limited to what the log committed in its last 300 ms | Entries cannot be overtaken or refused, so the backlog must wait before it gets offsets |
| `ProposalQueue` | Start-time fair queueing by session. A batch behind two of its session is refused after 500 ms | A quiet session and a checkpoint wait for no backlog |
| `SendWindow` | A refusal halves the session's window, down to two batches | Each refused batch crosses the network again |
| `overloadTimeout` | The client stops sending, and waits for the answers to what it has sent | The error is `OVERLOADED`, and the records are definitely absent |

300 ms is the length of the stalls that the main job must hide. A shorter limit would stop replication during one; that was reasoned, not measured.

The leader's refusal is prompt, but by default the Java client retries for 27 s. A failed record ends its session, and a bulk loader fills its 32 MiB
buffer at once, so a short default would fail programs that work today. A service that prefers errors sets `overloadTimeout`.

## What failed

- A window of one batch. In the simulator, a session with batches of half the size had stored 45 records when the other had 120. While its only batch
  commits, it has none in the queue. Elections on saturated links and a late start disturbed that run, so the figure is not this effect alone.
- Taking the window's interval from the last unqueued round. The first round of a burst is itself slow, so the interval stayed long for the whole overload.
  It now grows by at most a quarter per round.
- Before heartbeats had their own connection, the same scenario on links of 3 MB/s elected a leader every 300 ms and committed nothing.

## Result

One run on limited links at 45,000 appends/s, three times the job's rate, on a machine with a load of 70: 17,002/s and no election. 51 producers
finished, and the only error was `OVERLOADED` with the record absent. That build still had the second fault above. The highest rate on those links has not
been measured, and neither has each part by itself.
