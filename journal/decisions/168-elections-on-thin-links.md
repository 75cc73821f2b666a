# Elections on thin links

## Problem

With every link at 100 kB/s and 4.8 times that load, the simulated log had 64 further terms in 25 s ([entry 125](125-one-leadership-policy.md)).
That entry guessed that the leader would have to bound its unreceived bytes by time. A trace showed three other causes.

| Cause | Change |
| --- | --- |
| Heartbeats took the [control connection](111-control-connection.md) only after 256 KiB, which is 2.6 s of such a link | After 16 KiB |
| The simulator never reported a partly received frame, so a link that carried one for 1.5 s was reset. The real transport reports it | The simulator does too |
| The leader's own link probe of 128 KiB shared each link with entries and heartbeats | The leader probes the followers first, and its own links only if one of them could be four times as fast |

The first two together left two elections, and the third none, in six seeds. A link with over 18 kB/s of entries now has a second socket.
None of this has run on real links of that rate, where the network's own queue can still delay both connections.
