# A producer's rounds

**Problem.** With 60 producers and 500 logs, nearly every record is a request, a wakeup of the client's event loop and a socket write. Those writes were
a quarter of the loop's time, and encoding and decoding a tenth.

| Option | Outcome |
| --- | --- |
| One request per node with one reply | Not built. A log that is in an election or on a stalled majority would delay the acknowledgements of all others |
| A group message with separate replies | Not built. It saves only framing, which is under 3% of a node's loops ([181](181-one-message-per-link.md)) |
| Rounds of 1 ms, once a client has 1,000 batches a second for at least 8 logs | Chosen. The requests of a round share one write per node, and their replies already share one per iteration. It needs no new message, so it works with any release |

[183](../measurements/183-many-logs-again.md) has the measurements.
