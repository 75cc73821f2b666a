# Probes in place of frequent heartbeats

**Problem.** An idle node with 50 replicas used 2.3% of a core at 1,000 nodes, against a goal of 1%. On 45 nodes, 95% of the time
was the event loop's, in a flat profile. The node sent 86 to 93 TCP segments a second: three heartbeats and one receipt to each
of about 22 peers, and three pings to a replica of the metadata log. The JVM's own threads were 3% of the cost, so tuning them,
the first guess, could gain little.

**Options, compared on paper.**

| Option | Why not |
| --- | --- |
| Fewer heartbeats, and three missed ones as before | Detection would take over 2 s |
| Only two of a leader's four followers watch it, and tell the others | It halves the messages at best, and three failures need a second, slow path |
| Heartbeats in one direction only | With ten led logs in six copysets, most pairs lead logs of each other |
| Fewer peers per node | It slows repair, and does not change existing clusters |

**Choice.** The old rate served two purposes: noticing silence, and making sure of it. Now a heartbeat every 800 ms does the
first, and four probes in 500 ms do the second. Anything that waits for a peer starts the probes at once: a client that
asks for the next leader, another voter's pre-vote, or a leader whose follower lacks an entry. A log that somebody
uses therefore fails over sooner than before, and one that nobody uses up to 0.1 s later. Only probes need the link's receipts.

**Each change.** 45 small-footprint nodes and 450 logs on a shared 32-core machine, one run each. Its load changes the CPU
time of the same code by half, so an idle figure is given beside that of a cluster of `9fabed7` in the same seconds.

| Change | Idle, share of a core | Wakeups/s | Segments/s |
| --- | --- | --- | --- |
| Probes, and no receipts for heartbeats | 1.66% to 0.85% | 43 to 28 | 77 to 30 |
| Also: pings of the metadata log after 2.35 s of silence, no scan of unchanged logs, and the JVM's monitor thread every 10 s. Not measured apart; the window held a scrub pass | 1.94% to 1.00% | 57 to 26 | 93 to 29 |
| Also: a scrub pass every 6 s per replica, not every second. Mean of 300 s, which includes the passes | 1.17% to 0.45% | 43 to 16 | 92 to 28 |

The scrub was not expected. Windows of 5 s read 0.53 to 0.83% between passes and 1.8 to 2.6% during them. The price is that damage in a
small log that nobody reads is found after 5 minutes instead of one, on a node with 50 replicas.

**Quiet logs.** At 3 records/s per node, a record cost about 38 segments beyond the idle traffic, where replication needs 12. Each entry woke its log for two
rounds of heartbeats, withdrew and repeated the announcement of sleep, and made five replicas tick 25 times. These runs were
consecutive, so only the segments compare exactly.

| Change | Share of a core | Segments/s |
| --- | --- | --- |
| Before, with the probes | 8.1% | 143 |
| After an isolated entry the announcement stands, and the leader sleeps as soon as its followers are current | 6.6% | 107 |
| A sleeping replica without work ticks once a second | 6.2% | 107 |

Four clusters side by side, of 10 and 40 nodes at the same load per node, used 10.1 and 9.9% before and 8.1 and 7.6% after. On loopback
neither commit shows the loss with size that separate machines did, so whether the goal of 90% is now met is unknown.

**Not done.** Receipts could also be omitted for entries on a link that carries heartbeats. Logs with read replicas still do not
sleep: a read replica does not acknowledge the leader's announcements, so it could sleep on after a lost one.
