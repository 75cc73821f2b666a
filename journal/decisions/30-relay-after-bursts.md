# Relaying must not start on a burst

In a rolling restart at 50,000 appends/s on a loaded machine, two seconds in which a follower stopped had appends of 143 and 98 ms,
without any transfer. The logs showed that the leader was relaying within racks, on loopback. [`rack-relay=auto`](26-replication-topology.md)
switched for good as soon as three links held 256 KiB each. The start of the load did that, and so did the appends that had waited for
a transfer: the switch was logged five times in two runs. A relay that has just restarted delays its neighbour too. We did not prove
that this caused those two delays.

The links must now stay congested for 500 ms. Gaps of up to 100 ms do not end a congestion, because a saturated leader's queues are
empty at times. Both figures are estimates. The cost is that a leader whose network is really full builds a backlog for 500 ms longer.

In five short runs with two transfers and a kill each, at 150,000/s, no leader switched. One still did in one of two rolling restarts,
and in a run of `failover`. The change was not measured alone.

The simulator's test of the switch sent one burst, which no longer causes it. It now sends for 800 ms, and another test checks that
bursts leave relaying off.
