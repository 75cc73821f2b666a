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
- The minimum is per sequence of reads, at 1.5 times that log's append rate. A minimum per node was too little for two returning replicas, and too much for a quiet log.
  It counts the read's own duration, or a slow disk would keep a replica below the append rate.
- That minimum uses a mean over 10 s, and falls with the square of a rise above it. At twice the rate it starts at three eighths of the old append rate.

Not covered: cached entries, which need no read, and which a quorum may be waiting for; snapshot transfers, which keep their own pacer; and the writes of the returning replica, which slow down only with
its source's reads.
