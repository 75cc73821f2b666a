# Direct sends, relays and connections per peer

A leader sends every byte four times. Between machines, its egress is the first limit.

## Method

Five 4-core machines in racks of 2, 2 and 1, and one 8-core client with 60 producers and 3 readers. The round trip is at
least 2 ms, and traffic passes through tunnels that use the machines' own cores. Runs last 32 s and are measured from
second 20. These machines are noisy: read only the large differences.

## Relaying through one follower per rack

| Appends/s | Direct, p50 / p99 ms | Relayed |
| --- | --- | --- |
| 40,000 | 8.5 / 28, 12.8 / 26, 10.7 / 22 | 10.4 / 55, 20 / 43, 11.4 / 23, 10.9 / 57 |
| 70,000 | 67 / 170 | 17 / 151 |
| 100,000 | did not finish | 23 / 72, with the readers falling behind |
| 150,000 on one machine | 2.80 / 8.3 | 2.81 / 9.3 |

Direct is better until the leader's network is full, and relaying is far better after that. So the default, `auto`, sends
directly until three links each have 256 KiB that the network has not accepted, and relays from then on. It does not
switch back: the relief would end the congestion, and each switch back reorders messages.

The relay is outside consensus. It forwards the leader's message on arrival, so its own disk delays nothing. If it dies
or cannot reach its neighbour, the neighbour has lost messages, which consensus already repairs; its rejection then
suspends relaying to it for 5 s. With both relays paused, the simulator's slowest append stays below 200 ms.

## Several connections per peer

Commit `231e33e` spreads a follower's entries over three connections and reorders them on arrival. At 40,000/s it had a p50
of 10.4 and a p99 of 21 ms in one run, within the range of one connection. A leader already uses four streams, and the
machines' limit for four streams is their total limit. It would need sequence numbers and recovery across connections,
so it stays in history. It could pay on links whose bandwidth-delay product exceeds the socket buffers.

## The default, measured

With `auto`, one run each: 16 / 58 ms at 40,000/s, and 35 / 216 ms at 100,000/s with one reader. The second shows that the
switch happens, since direct sends did not finish at that rate. The first is as slow as the relayed runs above. We do not
know whether the ramp-up tripped the switch or the machines were slow. The node now logs the switch.
