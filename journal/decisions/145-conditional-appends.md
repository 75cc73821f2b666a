# Conditional appends

Two instances of a service could both refund one payment, and an oversized payment left its order in the log alone. The options below
were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Requests | One batch per condition. With 8 batches in flight, 2,500 appends/s per session would need commits below 3.2 ms | Up to 64 conditions per batch. The leader rewrites a batch only if a part of it is refused |
| Finality of a refusal | An answer from the leader's memory: a delayed copy succeeds once the log reaches the condition's end. An entry per refusal: each would split a data entry, and could commit without the record that caused it | Refusals are stored in the data entry of their round, and in the session's window of 8 batches |
| Table of keys | Replicated, which enlarges every state checkpoint; or kept by all replicas, which decompress every batch | Only the leader's, in generations of 8-byte slots that are dropped whole and never rehashed |
| New leader | Reading a fixed tail before the first append, which delays every failover | Reading backward on demand, 1 MiB per turn of the event loop. Only the waiting append gets `OVERLOADED` |

A batch with numbers has one condition, because removing records would invalidate its digest and ranges.
