# Striped subscriptions

## Problem

Pairs of machines carried 45 to 205 MB/s, and the main workload is 150 MB/s. On links scaled by a tenth, three readers with one connection each got 6,900 to 9,200
of 15,000 records/s, while other followers had spare bandwidth.

## Design

- **A batch's slot is a hash of its base offset.** Blocks of offsets were the first idea. Their size must follow the record size, and all proxies of a log would have
  to agree on it. The hash has no parameter and divides even one commit evenly. It costs one copy at the source and one at the reader.
- **A source keeps one offset per slot.** Moving a slot is then one message to each of two sources, without a new barrier. The reader merges by base offset, so
  duplicates are harmless.
- **A further source is opened without credit,** and gets slots only once it has said that it accepts them. A node of 0.2.0 sends nothing.
- **The striped reader reports no error.** After a refusal it drops what it has buffered, and one ordinary subscription asks at the exact offset.
- **A message has one leadership.** A source may introduce a new leader epoch id only if it is known to share everything accepted so far. Subscribing again at each
  change of leadership would have been simpler, but sends the whole stream to every proxy just after an election.
- **The source reports congestion.** The visible offset in a message cannot show it, because the message waits in the same queue as the records. A reader that is
  limited by the source's disk is not congested, and must not stripe: each source would read the whole range.

## What failed

These figures are from `StripedSubscriptionTest`: 15 MB/s over links of 2, 6, 9 and 13 MB/s, in virtual time.

| Rule | Result |
| --- | --- |
| The slowest source loses a fifth of its slots per step | Lag still 590 ms after 5.8 s |
| It loses the part by which it was slower than the most advanced source, plus 15% | Current after 1.6 s; highest lag about 400 ms |
| A stalled replica regains slots only when another lags | With batches of 1 MiB, one source ended up with all slots. Nothing lags behind itself, so it kept them |
| The stall timeout only doubles, up to 750 ms | With batches of 1 MiB, transfers counted as stalls and were repeated: lag 1,100 to 1,900 ms. It now also follows the message size |
| Every stalled source loses its slots, and ticks run only during a gap | Three sources stalled together, and left everything to the slowest. Without a gap, their backoff never ended |
| Measuring while the listener is blocked | Moved slots brought new credit: 30 MiB received instead of 24 |

## Result

Lag of three readers behind the commit offset in the simulator, in ms, for one seed:

| Links | Steady p50 / p99 | Highest, with a follower paused | Time until current |
| --- | --- | --- | --- |
| 6 to 13 MB/s, at 15 MB/s | 3 / 6 | 64 | 1.5 s |
| 45 to 205 MB/s and a round trip of 3 ms, at 150 MB/s | 6 / 11 | 54 | Under 1.5 s |
