# The limit on readers reacts only to network queues

## Problem

120 readers on unlimited links were 15 s late ([entry 205](../measurements/205-rows-on-one-machine.md)). On a quiet guest the delivery p99 was 18 s, and 170 ms with `limit-readers=false`.
Cold JVMs started the limit. From then on every stalled flush and every busy processor exceeded its tolerance of 1 ms, and it stayed between 18 and 119 MB/s for a demand of 400.

## Options

One run each on a loaded machine, with the start of the load included.

| Change | Unlimited links | Limited links, 120 readers |
| --- | --- | --- |
| The lowest 10 ms mean of a sample instead of its mean, and a fast return to 65% of the former rate | No gain: p99 21 s | Appends keep their rate at a p99 of 20 ms |
| **Reverted:** also a tolerance of 50 ms and a fast increase unless sockets were full ("Tolerate small delays unless readers' sockets were full") | Current after 2 s | Appends fell to 16%, and the limit oscillated. The kernel's buffers probably hid the congestion |
| Instead, a delay counts only if a quarter of the readers' bytes meet a network queue | The limit ends after 10 s; verified | Half of the producers' rate was refused at the start; then a p99 of 13 ms |
| Also a fast increase while there is no such queue | Delivery p99 16 ms and append p99 7.7 ms, after a warm-up of 15 s | In the first 12 s, 13,569 of 15,000 appends/s. The former code had 10,191, and refused producers too |

A queue is a round trip in `TCP_INFO` above twice the node's lowest one plus 1 ms, or a retransmission. The kernel measures it, so a descheduled thread does not raise it.
Without epoll, and in the simulator, the round trip is unknown and every delay counts, as before.

Readers that take only processors from the appends are no longer limited.
