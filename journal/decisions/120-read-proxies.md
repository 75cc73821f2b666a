# Read proxies

## Problem

120 readers of 150 MB/s need 144 Gbit/s, which five nodes cannot send. On links emulated at a tenth of that scale, readers got a tenth of the stream.
A read replica adds bandwidth, but needs the whole log on its disk.

## How a proxy keeps the guarantees

| Option | Result |
| --- | --- |
| Forward each subscription to a replica without credit, and let it decide | Not built. Every reader costs a barrier and a periodic renewal, and stripes and filters in `FanOut` would need a second path |
| Put the floor into `Records` | Not built. It says nothing of evictions or the history, and an idle log sends no message |
| One query, `GetReadState`, returns the floor, the leader epochs and the evicted consumers after a barrier | Chosen. The proxy is a complete `RecordSource`, and readers that arrive together share a query |

A query completes only the barriers from before it was sent. The proxy compares the records that it had then with the answer's history, which
detects a restore. The details of a refusal come from a replica, so that logic exists once. A reader that is behind is checked against a state of at
most 100 ms; a barrier for each read would let small windows keep the leader in heartbeat rounds. The poll for lag has no barrier, so it wakes no log.

## How clients find one

Nodes of 0.2.0 close the connection on an unknown tag, so the search is a trailing field of `DescribeCluster`. A client pings a proxy before it moves to it.
No failure of a proxy that the client chose ends a subscription: a replica must confirm it. The price is one round trip before a client's first read, and a
search every 8 s while it reads.

A proxy has an identity kind of its own. A node's certificate would put every right on each reader host, and a user's cannot serve TLS.

## Measurements, on a loaded machine

- Emulated links, 40 readers behind five proxies, 4,500 records/s, before stripes: verified; delivery p50 6 ms and p99 69 ms, at an append p99 of 40 ms.
- A first run with 120 readers collapsed to 224 records/s per reader. Its cause was not isolated. Reading the code afterwards showed that a read behind the tail
  waited for the proxy to reach the log's end, so a lagging proxy sent its readers to the congested nodes. It now waits only for its own records.
- 300 readers in a stopped process and 40 MB/s: the proxy peaked at 357 MiB. Two healthy readers waited 14 and 24 s, because the quota charges a shared buffer to each
  reader, and a holder had 10 s. With 2 s on a proxy, they waited at most 2 s, and it peaked at 381 MiB. Charging a cached chunk once would remove the wait.

## Not built

A Kafka listener. A preferred read replica must be listed as a broker, so clients would also send it metadata, group and admin requests. The checks of stale Kafka
positions also ask the nodes what a client has fetched.
