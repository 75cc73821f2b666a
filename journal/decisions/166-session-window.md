# Session window

## Problem

Between machines, the oldest record of the busiest producer's batches waited 14 ms in the client, and the median batch had 460 kB
([entry 165](../measurements/165-append-latency-between-machines.md)). The rule that each unanswered batch raises the next one's size by 1 KiB fills
eight slots with 28 KiB, which that producer appends in a millisecond. The rest of the round trip collected in one batch. That batch is one entry, so
it also held every other session's entries behind two store-and-forward hops. On loopback the round trip is too short to show this.

## Options

Times are in ms, and each cell is the median over the intervals of one alternating run at 150,000/s.

| Rule | Wait of a batch's oldest record, p50 / p99 | Batch size in kB, p50 / p99 |
| --- | --- | --- |
| 8 batches, steps of 1 KiB | 14.3 / 44 | 461 / 524 |
| 8 batches, each at least the unanswered bytes per free slot | 4.1 / 11 | 129 / 333 |
| **32 batches, with that rule** | 1.7 / 12 | 45 / 280 |
| The same with steps of 256 bytes | 1.4 / 7 | 45 / 248 |

With n batches of size b unanswered, the rule asks for n·b / (W − n), so a steady load settles at half the window. While commits stall, batches grow, and the
window lasts for 17 times the steady bytes. It needs no clock and no estimate of the rate. A first version scaled the steps by a moving average of the
unanswered bytes; it gained as much at 8 batches (5.1 / 11), and needs that state.

Smaller steps also halved the wait of quiet producers, from 2.3 to 1.1 ms, but doubled their requests, and the whole latency was no lower.

## Cost

The log remembers an offset for each batch of the window, so the size is part of format 3, and is fixed when a session opens. Older sessions and clients keep 8.
Beyond 8 batches, the window ends at 4 MiB, so bulk loaders need no more of a leader's memory than before.
