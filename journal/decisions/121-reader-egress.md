# Appends before readers

## Problem

A network shares a link among flows, and a node has one for replication and dozens for readers. With 120 readers and no proxy on emulated links,
followers could not relay, and appends waited for over 10 s.

## Decision

One limit on a node's bytes to readers on other hosts, set by delay-based congestion control (`ReaderRateController`). Its signal is the age of entries when a replica
applies them. Every node sees that without a new message, it includes every hop, and a baseline removes the clock offset.

| Option | Result |
| --- | --- |
| A configured rate | Not built: no default fits both 1 and 100 Gbit/s |
| The peer links' round trip or queue | Not built: a link near its own capacity looks the same, and the kernel's buffer hides megabytes |
| A lowest limit of a quarter of the readers' rate at the onset | Failed. That rate was measured into empty socket buffers, at 240 MB/s on a link of 56, so the limit never bound: append p50 3.8 s |
| A lowest limit of 1.2 times the append rate, or 8 MiB/s | Chosen |

A delay with another cause must not starve readers. The limit therefore begins only after four delayed samples, and unless a reader's socket is full, only at 50 ms.
A delay that remains after 2.5 s at the lowest limit becomes the baseline. Until the limit has grown again, readers are late without need; the
unit test bounds that at 10 s.

## Measurements

Emulated links, 120 readers, no proxy. On a loaded machine at 6,000 appends/s, appends kept their rate at p50 3.6 ms and p99 19 ms, and readers got 46 MB/s together.
Jitter of the machine kept the limit near its lowest value, so about two thirds of the links stayed unused.

At 15,000 appends/s the machine was too loaded to judge. With 15 proxies and a load average near 100, all 120 readers finished, but appends had a p50 of 152 ms,
the limit stayed at its lowest value, and readers were 6 s late. `limit-readers=false` gives the comparison.

The limit does not cover HTTP readers or snapshot downloads, and readers on the node's own host still compete for its CPU.

## Small fetches

A disk read has at least 256 KiB, and what exceeded the reader's credit was dropped. `RecentReads` keeps up to 16 MiB of reads per log for one or two seconds,
within the readers' quota. That serves the next fetch, and any reader at a nearby offset.
