# Control connection

## Problem

One connection per event loop and peer carried everything. In the simulator, a heartbeat waited behind an entry of 900 kB on a link of
1 MB/s, and with it every read barrier. With several logs, reports wait behind other logs' entries in the same way.

## Design

A data link that is given 256 KiB between two receipts is busy for 15 s. Meanwhile, consensus messages that are not part of a stream of
entries use a second connection. A permanent one would double the sockets of an idle cluster, and the writes of many quiet logs, whose
heartbeats and entries share one today.

- The empty append that tests for lost entries stays on the data link, so a heartbeat that overtakes entries causes no rejection.
- `ProgressWatchdog` took an answered heartbeat as proof that no entry was in transit. A follower now says that a large frame is arriving.
- A closed control connection starts no election. The end of a process also closes its data connection.

## What stays

The arriving bytes of a large frame still count as contact. Nodes of format 2 have one connection, the nodes' own heartbeats stay on the
data link, and both connections share any queue in the network.
