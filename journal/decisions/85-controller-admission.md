# Bursts that deposed the controller

The controller shares an event loop with the metadata log. Any work that blocks that loop for an election timeout ends its
leadership, and the successor inherits the same work. The simulator cannot show this, because its tasks take no time. With
1,000 real processes, an election timeout of 500 ms and no optimizing compiler, it happened in three ways.

| Burst | Observation | Change | Afterwards |
| --- | --- | --- | --- |
| 100 clients create 100 logs each | No log in 30 s; the metadata log reached term 22, and each controller blocked for about 3 s | 64 creations are active and the rest queue; a client sends 16, not 256; a division starts 250 calls, not 1,000 | 10,000 logs in 31, 34 and 27 s; the controller's term was checked in the first run, and did not change |
| 100 clients list the nodes | 85 got no answer from the controller, and three elections followed | Requests that arrive together share one list; the benchmark asks once | Not repeated with 100 clients |
| A controller starts with 10,000 logs | 0.6 to 6 s from election to start, with all logs loaded in one task; at least 20 terms during one cold start | It loads 100 logs per task | After the majority returned, the 4th controller stayed, at 32 s; before, the 8th at 55 s. One run each |

The three changes for creation were measured only together. Refusing excess creations was rejected on paper: clients retry
after 10 to 25 ms, so 10,000 of them would send 500,000 requests a second. A queued creation outlives its caller's timeout,
and the retry finds it by name and token.

**Not solved.** On a saturated machine a new controller still takes 3 to 11 s to start and is sometimes deposed soon after,
probably by the reports of 1,000 nodes and the first division of space, which is one task over 50,000 replicas. The remedy is
a thread of its own for the controller. Existing logs do not depend on it meanwhile.
