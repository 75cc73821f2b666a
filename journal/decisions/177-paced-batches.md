# Pacing a session's batches by time

## Problem

A batch waits in the client until it holds 1 KiB for each unanswered one. A quiet session's small record can thus wait a whole round trip, and that stage is the largest part of the
[p99](175-append-timeline.md).

## Trial

The next batch waits a fraction of the session's round trip after the previous one, at most 4 ms, unless it holds 8 KiB for each unanswered batch. The estimate of the round trip falls at once and rises slowly, so a
stall does not delay later batches. The trial had a window of 32 batches.

Each row is **one** run of `peak` with `rack-relay=off`, seconds 13 to 19, on a 32-core guest that was slower than that of 175. The last two rows each add one further change to the second.

| Rule | p50 / p99, ms | In the client at the p50; at the p99 | Waiting for a round, the same | Requests/s |
| --- | --- | --- | --- | --- |
| 1 KiB for each batch (today) | 3.58 / 10.1 | 0.60; 2.48 | 0.79; 1.72 | 42,000 |
| A third of the round trip | 3.62 / 9.7 | 0.57; 1.18 | 0.82; 2.17 | 45,000 |
| A fifth, or 16 KiB | 3.16 / 7.9 | 0.27; 0.61 | 0.79; 2.19 | 59,000 |
| A third; the first compiler starts after 10 calls instead of 200 | 3.54 / 8.7 | 0.56; 1.15 | 0.82; 2.24 | 45,000 |
| A third; each node delays its maintenance by 10 ms times its id | 3.30 / 7.9 | 0.51; 1.07 | 0.71; 1.86 | 47,000 |

Pacing bounds the client's stage as intended, but the wait for a round takes back part of that. We expected fewer requests at the same latency, and got slightly more. On the guest of 175, a step of
8 KiB without a timer gave 30,000 requests/s and 2.65 / 6.8 ms, against 50,000 and 2.2 to 2.5 / 5.8 to 7.1, for no less CPU time.

With earlier compilation, segment starts overlapped 5% of the appends near the p99 instead of 12%. With staggered maintenance, checkpoints overlapped 22% of all appends and 28% of the slow ones,
instead of 6% and 28%. Both deserve alternating runs.

## Decision

Not adopted. Equal runs differ by over 1 ms of p99, so single runs prove no gain. Two scenarios of the simulator also failed with pacing, and the cause was not found: sessions with batches of different sizes
differed by 42% instead of at most 20%, and a relay was chosen where the test expects a direct send.

**Ending an entry where its segment is full** was tried with it. At 300,000/s it removed every truncation and half of the discards, but the p99 was 11.1 ms, against 11.6 on another guest, and the slow appends still met
checkpoints and deletions. It raised the slowest append of a scenario with limited links from under 100 to 131 ms, so it was not adopted either.

The trial is commit `3293bd5d`, which is kept in the history only.
