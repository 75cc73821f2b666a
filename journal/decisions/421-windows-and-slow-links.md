# Replication windows, and recovery across a slow link

## Long round trips

Across 33 ms a log took 93,000/s. A relayed run needs one and a half round trips, and new entries waited while a majority had 6 MiB unreceived.

That limit is gone, since the commit window ([entry 420](420-credit.md)) now bounds the same bytes by rate and latency. A follower's window is 1.5 times the commit window,
or what it receives in four round trips, between 8 and 48 MiB. The limit of three small rounds in flight grows by one per 4 ms of the majority's round trip.
A socket whose buffer is too small looks like a congested link, so the relays supply the further connections.

| 150 MB/s across 30 ms, with 15 ms from the leader to the producers | Rate | Latency in ms |
| --- | --- | --- |
| Simulated, with the commit window alone | 100 to 109 MB/s | Grows without end |
| Simulated, with both | 152 MB/s | Commits take 53, about 1 s after a step from 1.5 MB/s |
| Real processes in network namespaces, with stalling disks and `tcp_wmem` of 4 MiB; one run of 20 s | 149,384/s, verified | p50 95, p99 217 |

The kernel lacked `netem`, so a process forwarded each server's frames after 15 ms. The least possible latency is 45 ms directly and 60 through a relay.
One producer behind a long link still has one connection, and so one socket buffer per round trip.

## A replica that stayed in recovery

An independent model-run test reproduced [the soak's failure](../bugs/cluster/replica-stays-recovering-in-soak.md) with a link of 400 kB/s from the leader. It took four steps:

| Step | Change |
| --- | --- |
| Entries that were sent to a dead follower counted as confirmed when its stream restarted | `ByteWindow.reset` forgets them |
| Slow start therefore allowed 8 MiB at once | It counts only what was confirmed since the restart |
| Those direct sends were never repeated through a relay | Once the link is congested and holds them for 0.5 s, the stream restarts through the relays |
| After 15 s the link no longer counted as busy, so heartbeats and votes waited behind the entries | It stays busy until the receipt of an empty batch shows that the backlog has arrived |

The simulator then showed a fifth: a follower that was far behind got a notice of every commit, about 180 kB/s. It now gets one only for entries that it was sent.

An initial window of 64 instead of 512 KiB shortened the simulated recovery from 1.5 to 1 s. It was not kept, since it costs every other catch-up three round trips.
