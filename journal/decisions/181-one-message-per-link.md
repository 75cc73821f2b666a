# One message per link, and fewer turns

**Problem.** At 80,000 records/s over 500 logs, the event loops of five nodes took 10.7 cores on a loaded machine. The profile was flat:

| Share of the loops' samples | Work |
| --- | --- |
| 44% | A replica's turn. Of that, 12% sends, 7% applies, 7% starts flushes and about 13% checks for work that is rarely there |
| 21% | Socket writes and reads, with Netty's handling of two buffers per entry |
| 10% | Encoding and decoding of messages, partly within the above |
| 4% | Deliveries to readers |
| Under 3% | Decoding, validating and answering append requests |

**Changes.** All apply only while a loop coalesces, so one busy log is served as before.

| Change | Why |
| --- | --- |
| `ConsensusBatch`: one frame and one payload buffer per link and iteration, with a fixed layout for entries, reports and heartbeats | One checksum and two buffers instead of one and two per message |
| Reports return to the connection of the entries while its receipts take under 50 ms | Every node both leads and follows, so the control connection of [111](111-control-connection.md) doubled the writes |
| A leader takes no turn for a report that completes no majority, or for a batch that must wait for a commit | An entry's four reports arrive in different iterations, and only one commits it |

A link belongs to a pair of event loops, not of nodes. One connection per pair of nodes would divide the writes by the number of loops, but hand every
message to another thread on both sides. It was not built; `event-loops` shows what fewer links gain.

[183](../measurements/183-many-logs-again.md) has the measurements.
