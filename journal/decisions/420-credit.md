# Flow control by credit

## Problem

Three times the load for 10 s ended 6 to 11 of 60 producers, and the quiet half waited 557 to 872 ms at p99. There were three causes:

- The leader kept 300 ms of entries uncommitted ([entry 152](152-fair-overload.md)). Entries commit in order, so no fair queue could help a quiet session past them.
- Each session guessed by itself whether to fail ([entry 167](167-prompt-overload.md)). Too many failed together.
- A session's window counted batches, and a backlog filled them to 512 KiB. One such batch takes over 100 ms through a relay on links of 8 MB/s.

## Design

| Part | Rule |
| --- | --- |
| `CommitWindow` | Each round shows a rate, by Little's law. The limit is the best recent rate times twice the unloaded latency plus 15 ms. For 0.4 s it applies only to unreceived bytes, so replication continues through stalled flushes |
| `CreditAllocator` | Twice that limit is divided by water-filling over the sessions' unanswered bytes. Every acknowledgement carries the level |
| `SendWindow` | The credit, plus the bytes of the last round trip. A batch holds about 5 ms of the session's rate |
| `BatchSender` | The timeout counts from the last acknowledgement. The buffer admits what the share commits in a quarter of it |

Credit does not enforce the shares; the fair queue does. So old clients, Kafka and HTTP producers need no rule of their own, and requests did not change:
a session that uses up its credit shows its demand by that.

A timeout from the record's creation would need an exact forecast of the share, which falls whenever another session becomes busy. Counting from the last
acknowledgement makes "overload ends no session" a rule, and leaves the forecast only to keep waits short.

## What failed

Simulated figures are from `BurstTest` and `FairOverloadTest`.

| Attempt | Symptom | Change |
| --- | --- | --- |
| Sample the unloaded latency only while under 256 KiB is uncommitted | The window settled at half of what the path needed: 4.3 of 8 MB/s with records of 100 kB. After a path had become shorter, it stayed 2.6 times too large | During a backlog the queue drains to half of the bytes in transit, once in 16 latencies, and that round is timed |
| Rate = uncommitted bytes / latency | After a stall many rounds commit together, and the limit doubled; quiet p99 164 ms | Divide by the time in which they were appended, if that is longer: 137 ms |
| Batches of a quarter of the credit | A larger batch raises the unloaded latency, that the window, and that the batch | Size batches by time, and limit one session to one window |
| Refuse any third batch that waited 0.5 s | Beside batches of 1 MiB, a session with 100 kB got 17 records to the other's 200 | Refuse only beyond twice the credit, and add the largest batch to the total: within 20% |
| Outside a backlog, time any round that starts with the window half empty | On real processes the start of a burst raised the estimate from 3 to 50 ms, and probes lowered it by only an eighth each | Time only rounds with under 64 KiB uncommitted, and probe again while the estimate falls |
| Let every lower latency lower the estimate | With a target delay of 10 ms, one seed of six fell from 32 to 18 MB/s; with 15 ms, records of 100 kB got 3.5 of 5 MB/s | Removed |
| Fair queueing by start tag | In an independent model-run test, a record of 100 bytes waited 2.9 s behind 150 sessions with equal batches, and 18 s beside sessions of one record each | Order by finish tag, and advance the virtual time by each batch's size per waiting session |
| Count the timeout only from acknowledgements | In the same test, a record of 1 MB got its turn after 30 s, beside 260 busy sessions | It also starts again while the followers report commits and the leader holds the batch |

Target delays of 15, 20 and 25 ms gave the same throughput on six seeds, and a median quiet p99 of 63, 70 and 83 ms.

## Results

The emulated job with three readers and a burst of three times the load verified on three seeds, with all 60 producers and no election. The quiet half had a p99 of 135, 148 and 123 ms over 75 s, against a target of 100. That was before the last four changes above.

With them, one run of 120 s on seed 1 verified with a quiet p99 of 112 ms and a final delivery p99 of 60, against targets of 100 and 50. Throughput during the burst was not measured by itself;
at four times the load, the first version committed 29,553/s.

That run shared its machine with the following ones, which alternated with release 0.4.0. The host withheld 77 to 259 processor seconds in each pair, so `stall` was overloaded for both
and shows nothing about its target. The newer build includes other changes.

| Shortened workload, in ms | 0.4.0 | `30f832a4` |
| --- | --- | --- |
| `light`, p50 | 4.3, 3.3, 3.7 | 2.8, 3.6, 2.8 |
| `stall`, p99 | 3,647, 667, 4,874 | 587, 2,511, 4,203 |
