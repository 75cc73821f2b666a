# Timelines of a transfer, a pause and a backlog

A temporary build logged every flush, round, commit, vote and slow acknowledgement of `peak` on a quiet 32-core guest. Times are in ms.

## Transfer

Six transfers 2 s apart had slowest appends of 118, 104, 84, 49, 86 and under 36. With `shared-flush=off` they had 111, 42, 65, 51, 64 and 47, so the vote table is not the main cause.

| Step, since the leader stopped appending | First transfer | Fourth |
| --- | --- | --- |
| The successor has every entry | 2 | 0 |
| Its campaign starts | 7 | 2 |
| It is elected | 11 | 9 |
| Its first entry commits | 13 | 18 |
| Its first round of records | 46 | 20 |
| The slowest append is acknowledged | 121 | 59 |

Stack samples every 0.5 ms, on a loaded machine, showed the new leader's event loop busy throughout:

| Work | Time |
| --- | --- |
| Connecting to the other followers, at its first campaign | 3 |
| Two status reports per client, in code that had not been compiled, and generating the codec's accessors | 5 to 10 |
| Writing four copies of each round to sockets | About half of the rest. Rounds then carry little more than the append rate, so a backlog of 5 MB lasts for 40 to 100 |

A client that is told the successor now asks it once, one report answers all waiting clients, and the warm-up requests reports. On another guest, six transfers then took 69, 50, 69,
31, 39 and 51, and the first round followed the election by 5 to 14 instead of 11 to 35. The three changes were not measured apart. Next: move a new leader's sockets off its loop while it has a backlog.

## Pause

| Step, since the pause | Three pauses |
| --- | --- |
| The pre-vote starts | 304, 303, 304 |
| Elected | 316, 309, 308 |
| The first round of records | 359, 320, 318 |
| The slowest append's latency | 475, 407, 394 |
| The backlog of 48 MB has gone | 684, 545, 553 |

The disk writes about 1.8 GB/s during that backlog, which is its limit. The slowest append is not the oldest: the [fair queue](152-fair-overload.md) gives every session equal bytes, so the first megabyte of
the busiest waits for 28 MB of the others. By calculation, at 300 MB/s that adds 62 to its age, which with one commit gives the 400. Serving by age would need a time from the client, which fairness cannot trust.
The first pause also met flushes of 18 to 28 ms on all four nodes at once, in code that was still being compiled.

## Three stalled disks

After 300 ms the first commit came at 306 and 307, the slowest append took 397 and 379, and latency was below 12 again at 550 and 857. A session's window of eight batches filled with a few kilobytes at the start
of the stall, so nearly all of the 46 MB arrived after it, and the same fair order applied. In both runs the burst also made links count as congested.

## Records of 1 MiB among small ones

`mixed-records` had a p99 of 11 and a slowest append of 28. Of its five slowest episodes, four coincided with flushes of 6 to 19 ms on all five nodes, and one with 9 ms of work on the leader's event loop.

## An eviction

One run had a slowest append of 1,431 around the cut, with flushes of 330 to 420 on all five nodes. Deletions were not traced in it, and three later runs on another guest did not repeat it:

| Deletion | Slowest append |
| --- | --- |
| As shipped: 154 MiB unlinked in 59 ms, then steps of 1.2 ms | 28 |
| Steps only | 22 |
| Nothing is freed | 17 |

There, freeing space costs 11 ms. The cause of the first run is unknown, and the deleter is unchanged.
