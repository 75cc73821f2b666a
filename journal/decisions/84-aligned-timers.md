# Timers that share wakeups

**Problem.** A lightly loaded node's event loop woke 655 times a second, and its profile was flat: the cost was waking with
cold caches, not any method. Each replica ticked every 100 ms for 2.5 s after an entry, at its own phase, and each of 24
peers sent heartbeats at its own phase.

**Choice.** Replicas tick at multiples of 100 ms of their loop's clock. Nodes send heartbeats at multiples of the interval on
the wall clock. Unsynchronized clocks only lose the gain: the delay stays between half and one and a half intervals, and
missed heartbeats are counted in intervals as before.

| Change | Setup | Before | After |
| --- | --- | --- | --- |
| Heartbeats alone | 30 idle nodes on a shared 32-core machine, one run each | 4.0% of a core | 2.7% |
| Both | 10 nodes, 100 logs, 50 records/s, same machine, one run each | 17.7%, 638 context switches/s | 10.8%, 433 |
| Both | 100 idle nodes on ten machines, two runs each | 4.0 / 2.9% | 3.2 / 3.1% |
| Both | The same at 1,000 records/s, near saturation | 16.4 / 16.8% | 16.6 / 16.1% |

The gain on the shared machine did not show beyond noise on the separate ones. A saturated machine seldom sleeps, and tunnels
may spread the arrivals again. The change is kept because it is ten lines and was never worse on average.

An idle node still misses 1% of a core. Left to try: fewer peers per node, omitting a link's receipts while heartbeats confirm
it, and fewer pings on the subscription to the metadata log.
