# Flat forwarding

## Problem

On separate machines, all 15 proxies ran at the same 133 MB/s of a stream of 154, and at 31 MB/s with the limit on readers ([entry 158](../measurements/158-full-job.md)).

- **One slow link set the rate of all.** Each proxy was downstream of every other in some tree. A full window of 32 MiB stopped all sources of a proxy, and with them
  its forwarding. The slow source's lag then stayed at that window, 0.2 s, below the 1 s at which it would have been replaced. Sources without credit also
  reported congestion, and a congested replica prevented every replacement.
- **The limit on readers gave each subscription one message per round.** A proxy's messages have 64 KiB, and those of a reader that is behind have 1 MiB.

## Changes

The simulator's figures are for 15 proxies at a tenth of the rate, for one seed: the readers' median lag in ms, 3 s after the fault.

| Version | All links of one proxy are slow | One host carries 87% of the stream |
| --- | --- | --- |
| Eight trees with up to five children | 1,718, growing | 596, growing |
| One flat tree per slot; a peer is replaced by the duration of its lag | 8 | 7 |

A link now carries about a fifteenth of the stream instead of a quarter. The order of the members per slot is still a hash, so differing lists form no cycle. A proxy forwards
at most seven slots among 15; with six, the replicas sent 1.25 copies instead of 1.1, because a member without capacity still has no predecessor.

The limit on readers now uses start-time fair queueing by host, a turn covers all waiting frames up to 1 MiB, and the turn of an ended subscription is free.
The simulator's connections have host addresses, so it runs that limit too.

On separate machines these changes held 90,000 records/s with 120 readers, and collapsed at 150,000. [Entry 161](161-slow-hosts.md) continues from there.
