# Background reads yield to flushes

**Problem.** [The budget for catch-up](41-catch-up.md) fell only while 4 MiB waited for a flush, and never below twice the current append rate, so a burst raised it. Uploads, forwarded
entries and scrubbing were outside it. In `catch-up` on a quiet guest, the one disk was saturated at about 1.45 GB/s:

| Second | Writes, reads in MB/s | Flush p50, ms | Append p99, ms |
| --- | --- | --- | --- |
| Before | 626, 0 | 0.6 | 5 |
| Cold reader | 679, 609 | 2.1 | 17 |
| Reader and replica | 830 to 900, 500 to 650 | 6 to 12 | 32 to 37 |

Both at three times the append rate need 1,050 MB/s of writes and 900 of reads. On that disk the goals for the rates and for the p99 exclude each other, and appends have priority.

**Design.** One limit per node follows the flush latency, as LEDBAT follows the queueing delay.

- The signal is the geometric mean of 100 ms of flushes, so a single stall hardly moves it. A replica that is catching up contributes none.
- The baseline is learned while nothing is read. At the lowest limit it also drifts up, so that a lasting slowdown with another cause is accepted.
- The minimum is per sequence of reads, at twice that log's append rate. A minimum per node was too little for two returning replicas, and too much for a quiet log.
  It counts the read's own duration, or a slow disk would keep a replica below the append rate.
- That minimum falls steeply once the append rate exceeds its mean over 10 s by a quarter. In a burst of twice the rate it starts at 0.6 of the old rate.

Not covered: cached entries, which need no read, and which a quorum may be waiting for; snapshot transfers, which keep their own pacer; and the writes of the returning replica, which slow down only with
its source's reads.

## Results

One run each, on different guests. The second column also has [entry 170](170-catch-up-on-limited-links.md)'s larger reads. The minimum was then 1.5 times the mean, and fell with the square of any rise above it.

| | Before | After |
| --- | --- | --- |
| `catch-up`: reader and replica, records/s | 386,000; 202,000 | 293,000; 173,000 |
| Its p99 in the first six seconds, ms | 12, 17, 31, 35, 33, 35 | 12, 10, 10, 8, 20, 14 |
| Its worst second's p99 | 317 | 251 |
| A returning rack: MB/s per replica, and the slowest append | 85; 35 | 140 to 165; 41 |
| A burst of twice the rate meanwhile: slowest append | 29 | 130 |

**That minimum was too low.** Twenty seconds after the start, the mean was 88% of the rate, which left 1.0 times. Both replicas fell below the floor, and started again from checkpoints. After the burst the mean was
too high instead, and reads reached 1,400 MB/s. The minimum now follows the current rate. This was not measured on real processes.

A replica that yields to a burst still loses its progress if the floor passes it. The rack's first column looks better only because it caught up even more slowly. In the worst second of the second `catch-up` run, flushes took 134 to 167 ms on all five
nodes, with no unlink and no more I/O than in other seconds.
