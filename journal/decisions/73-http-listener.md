# 73 HTTP listener

## Problem

Every node needs metrics, an API and a console. The listener must not slow appends, must cost little on a thousand
small nodes, and must not become a second implementation of the log's rules or of its rights.

## Choices

**Server.** The JDK's `HttpServer` needs no dependency, but its limits are global system properties and a handler cannot
tell that an idle follower has disconnected. It was not built. The listener uses Netty's HTTP codec on one thread of its
own, and a virtual thread per connection, so handlers are plain blocking calls of the client library.

**Rights.** Checking rights per route would repeat the native listener's table. Instead each identity gets a client that
acts for it, and the node that executes a request checks it. Only `/metrics` and the early refusal of an append's body
check a right in the listener.

**One mapping.** The CLI's JSON moved to the module `api`. The tests check every response against the OpenAPI file and
fail on a key that it lacks.

**Sessions.** Opening and closing a session are two commits, so sessions are pooled between requests. Two traps were
found while writing it, and have tests. A pooled named session may say "duplicate" about a log that was deleted and
created again, so any apparent duplicate reopens the session. One oversized record would fail every request that shares
the anonymous session, so sizes are checked before anything is submitted.

**Cost.** An unused listener added one thread to a node, and no measurable memory. The first scrape added about 11 MB.

**Retries.** Eight producers with named sessions sent each request to a random node while the leader was killed five
times. After 802 retries, each of the 26,360 records was in the log once and in order. No retry met a stored record in
that run, so only the tests exercise the duplicate answer.

## Timing

Five nodes and a Python client on one 32-core machine that other builds shared (load 8 to 17), one request at a time,
medians. Differences under about 30% are noise.

| Request | Append, first version | Append, after | Read with curl |
| --- | --- | --- | --- |
| 1 record of 1 KB | 3.9 ms | 4.1 ms | 7 to 8 ms |
| 1,000 records of 1 KB | 15.6 ms | 15.3 ms | 380 to 460 MB/s |
| 100,000 records of 10 B | 51 ms | 54 ms | 3.7 to 3.9 million records/s |
| 25 records of 1 MB | 288 ms | 205 ms | 490 to 550 MB/s |

The worst gap was the large append, at 87 MB/s. A body whose last record is invalid isolates receiving and parsing: 115
ms of the 288. A profile showed the parser waiting for input, because the socket was read only after the previous chunk
had been parsed, and a `CharsetEncoder` on its slow path. Reading one chunk ahead and using `String.getBytes` with a
round-trip check brought that part to 69 ms, and from 4.7 to 2.7 ms for 1,000 records of 1 KB. The two changes were not
measured apart. The rest is the commit, which starts only after the whole body is valid.

`ab` with 64 connections hung on the first version: it speaks HTTP/1.0, as some proxies do by default, and got neither
`Connection: keep-alive` nor a body without chunks. With that fixed it made 8,200 single appends per second.
