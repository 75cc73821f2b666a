# Transport on Netty

## Problem

Every appended byte crosses a connection five times and every read byte once, so copies and system calls per frame set
the CPU cost of a node. The figures come from one loopback connection between two event loops of one process, with four
bursts of at least 512 KiB in flight, on a shared 32-core machine. Ranges cover three runs.

## Receiving

Netty's `ByteToMessageDecoder` was not tried: it copies its accumulated bytes again whenever a listener retains a slice.
Our decoder slices a frame that lies within one read buffer, and assembles any other in a buffer of its own. Two ways to
fill that buffer were measured, in receiver CPU milliseconds per GB:

| Payload | Copy from each read buffer | Socket reads into the frame's buffer |
| --- | --- | --- |
| 1 KiB | 331 to 468 | 347 to 455 |
| 16 KiB | 194 to 245 | 165 to 229 |
| 200 KiB | 207 to 247 | 169 to 213 |
| 1 MiB | 201 to 238 | 157 to 184 |
| 6 MiB | 256 to 338 | 267 to 309 |

The first two rows run the same code in both columns and show the noise. Direct reads save about a quarter at 1 MiB
(2.7 to 3.1 GB/s became 3.3 to 3.7 GB/s), so they are used while at least 64 KiB of a frame is missing. They assume that
no handler precedes the decoder: a connection with TLS must not install `ReadBufferAllocator`.

Frames above 4 MiB exceed a pool chunk and are allocated one by one, which explains the last row. With the allocation
options of [the launcher](10-build-and-launcher.md) it fell to 197 to 241.

One large read buffer per event loop would avoid allocation altogether. It was rejected without measurement: a small
retained payload would keep the bytes of all other connections allocated. Read buffers instead follow each connection's
traffic, from 4 to 256 KiB.

## Sending

Netty's own cross-thread write queues one task per buffer, and lets a later write on the event loop overtake it. All
senders of a connection therefore share one locked queue, which the loop drains and flushes once per iteration. A frame
with a 1 KiB payload costs the sender 1.0 to 1.4 µs, kernel included. A round trip of an empty frame took 105 to 115 µs.

Netty 4.2 ends an iteration when the task queue is empty or after one second. A steady stream of tasks would delay both
reads and flushes by that second, so `BatchingIoLoop` ends the task phase after the tasks that were already queued, or
after 200 µs if that is later.

The loops are not members of an `EventLoopGroup`, so that the transport can address each one and close its connections
before its thread ends. The price is a small accept handler of our own. Closing a network of two loops took 8 to 11 ms.
