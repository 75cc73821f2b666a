# What a record costs, and the setting that favours cost

## Counts

`cost` at 150,000 records/s on an otherwise idle 32-core guest, one run each. The second row had a client that sends about one batch per round trip, and the third
[paced batches](177-paced-batches.md).

| | Event loops: cores; wakeups/s | Write threads | Compilers | Disk requests/s | CPU seconds per million | p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Default, seconds 20 to 28 | 3.59; 29,000 | 1.15; 23,000 | 0.12 | 18,600 | 33 | 2.0 |
| `coalescing=always` at 2 ms, seconds 15 to 22 | 1.29; 5,000 | 0.32; 4,000 | 0.96 at first | 3,600 | 16 | 13.5 |
| The same on another guest, seconds 20 to 34 | 1.61; 5,000 | 0.37; 4,000 | 0.34 | 3,900 | 16 | 11.3 |

The bytes are the same in all rows. The first two differ by 3.1 cores and 43,000 wakeups/s, or **about 70 µs per wakeup** with the system calls around it. By default, two thirds of
the cost therefore follow rounds and requests. At 300,000 records/s the default takes 21 seconds per million, because rounds become fewer.

The rest, 11 to 13 seconds per million, is mostly copying. In a profile of a backlogged cluster on a loaded machine, sends took 27%, receives 15% and the copy for direct I/O 12%.
Our estimate of 5 to 6 was too low for this guest.

## Decision

`coalescing=always` now has an interval of 2 ms instead of 1. [130](130-append-path-counts.md) measured that change by itself: 23 to 17 seconds per million, for a p50 of 11 ms instead of 7. The target
of 13 is missed; it needs fewer copies, such as receiving entries into buffers that are aligned for the disk.

| Not built | Reason |
| --- | --- |
| Cumulative acknowledgements | A connection's acknowledgements of one iteration already share a system call, and all encoding and decoding is 2% of the CPU time |
| Commit notices only for readers, by default | Under load the next round carries the commit point, and at a light load `local` reads would lag |
