# Storms of handshakes and reconnects

## TLS handshakes

Beyond 1,024 unauthenticated connections, each new one closed the oldest, whose handshake was the furthest advanced. 3,000 clients needed about 20,000 attempts.

| Option | Verdict |
| --- | --- |
| Close the newest instead | 1,024 idle sockets would lock everyone out |
| Stop accepting, and let the kernel queue | The same, more slowly; and nodes wait behind clients |
| **Queue a connection when its first bytes arrive** | Chosen. A silent socket never takes a turn |

The first two were rejected by reasoning. `HandshakeQueue` starts 32 at a time, since their work runs on the loops of consensus, and the newest first, since the oldest
clients have often given up. A started handshake is closed for another only after 1 s. With 16,384 open files, the 3,000 clients needed 4,901 attempts, in one run of the first version.

The first version kept 512 started handshakes for 3 s each. An independent model-run test sent 600 hellos a second that then stalled, and only 13 of 50 other clients connected
within 3 s; the former rule had served all. With 1,024 for 1 s, the same happens only above 1,000 a second. A limit per address would end it. On a loaded machine, the 3,000 clients then needed 8,498 attempts.

## Reconnects

After a restart of five nodes on two processors, 2,000 producers got almost nothing for 38 to over 60 s, and nearly all sessions failed. Each waiting client kept a probe
open at every replica, renewed it each second, pinged beside it, and looked the log up once a second. So a client that waited cost about ten times as much as one that appended.

`ProbeBudget` allows a failover its 32 probes, and then one a second. With a low budget a client keeps at most two open, for 3 s and without pings. A replica answers as soon as
it knows a leader, so this delays nothing while one is reachable. Lookups wait for a quarter of the outage so far.

In one run the rate was stable after 23 s, without a failed session, but after 12 elections.
