# Idle logs

**Problem.** Every leader sent four heartbeats each 50 ms and got four replies, and every replica ticked ten times a second
and scrubbed at its own 8 MiB/s. An idle log cost 160 messages a second, so 10,000 would cost 1.6 million.

**Options, compared on paper.**

| Option | Why not |
| --- | --- |
| Batch the logs' heartbeats into one message per pair | The work still grows with the number of logs |
| A per-log "sleep" message | If the leader's replica later stops while its node lives, or its wake message is lost, nothing ever wakes the followers |
| Let the pair's heartbeat stand in for every log, busy or not | A busy log would fail over at the pair's timeout of a second, not its own 300 ms |
| A sleeping state in each consensus class | Every timeout needs a rule for it |

**Choice.** The host stops the replica's clock. No safety rule reads that clock, so consensus needed only `isIdle`. A sleeping
replica handles every message as usual, so waking needs no message and a wrong decision to sleep can only delay.

The set of sleeping logs is state that the pair's heartbeats replicate: changes are repeated until acknowledged, and a new
process nonce starts the set again. A follower sleeps only while the leader's node is up and its announcement names the
current term. Up means that both hear each other, so a one-way cut wakes both. Missed heartbeats are counted in the node's
own intervals, so a node that was paused does not report all its peers as down.

**What went wrong.**

- A leader that waited for a hung deletion counted as idle, so the timeout that replaces it never ran. An existing scenario
  found it. A pending deletion now keeps the leader awake.
- Two of three mutants first survived. The controller of that time polled every log, and each poll woke a replica. One
  survived without the polls too, until its scenario left the leader's connections working: a link that gets no receipts closes,
  which also wakes the followers.
- With 4 heartbeats a second to each of about 13 peers, an idle small-footprint node used 5.0% of a core on a machine with a
  load average of 20. The profile was flat: about 250 µs for each message, in a thread that wakes with cold caches. The
  expectation had been 25 µs. The rate is now 3 a second; a lower one would not fail over within 2 s.

Not tried: sending all heartbeats at the same wall-clock instant, so that one wakeup receives many; and a smaller set of
peers per node, which is the other factor of the cost.
