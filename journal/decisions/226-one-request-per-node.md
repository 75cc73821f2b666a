# One request per node

**Problem.** A producer's round shared one write per node, but each batch was still a frame ([entry 182](182-producer-rounds.md)).

| Question | Choice | Alternative |
| --- | --- | --- |
| One reply, or one per batch? | One per batch, under consecutive request ids. Replies of one iteration share a write | With one reply, a log in an election delays all others |
| Where is a group split? | Before the checks of rights and quotas, so nothing behind them knows groups | A handler of its own would repeat each check |
| How does a client know that a node accepts groups? | A session of format 3 shows that every node does | A flag in the handshake, which the simulator does not run |
| When? | Only in rounds, for batches up to 32 KiB | One busy log has nothing to join |

**The gain is within the noise.** In the setup of [entry 225](225-segments-follow-the-rate.md), one run each, the event loops took 3.37 cores without groups and 3.17 with them,
and the p99 was 26 and 23 ms. A producer there has 100 batches a second for each node, so few rounds have two. Entry 182 had estimated 3%.

**Tried and dropped: longer rounds,** of an eighth of the median latency and up to 16 ms. At these latencies they stay near 1 ms; the second run above had them. On 100 nodes and
at 60 ms, a round would hold about 1.5 batches per node, which saves a third of the producers' writes and adds 4 ms.
