# Collector, polling, io_uring and the page cache

Each row is one 25 s run of `peak` at commit `231e33e`, on one 32-core guest, with one change from the first row. Later
runs met a quieter host, which is worth up to 1 ms of p99.

| Change | p50 | p99 | CPU s per million | Decision |
| --- | --- | --- | --- | --- |
| G1, parking, epoll, `O_DIRECT` | 2.80 | 8.3 | 41 | |
| Each loop polls for 0.1 ms before it parks | 2.58 | 8.3 | 51 | Parking: a quarter more CPU for 0.2 ms of p50 |
| Generational ZGC | 3.28 | 10.5 | 45 | G1: ZGC has no pauses, but its barriers and threads cost more |
| A young generation of 256 MiB, touched in advance, huge pages | 2.56 | 7.1 | 40 | A larger heap; see below |
| Connections stay on the loop that accepted them | 2.53 | 6.9 | 45 | The control for the next row |
| The same on io_uring | 2.56 | 7.0 | 45 | epoll: no difference, and containers often forbid io_uring |
| Compilation thresholds at a tenth | 2.62 | 8.0 | 40 | Unchanged |
| Writes through the page cache | 2.81 | 9.6 | 42 | `O_DIRECT`; the other is `direct-io=false` |

The cost of the socket path is in TCP and in copying, not in entering the kernel, so io_uring has little to save.

## Pauses

With a 128 MiB heap, the leader paused 11 times in 12 s for 5 ms each, and the load generator 23 times for 3.4 ms. That
is 1.1% of the time, so it set the 99th percentile. With a young generation of 256 MiB the leader paused 3 times, but for
13 ms, because those were its first collections and copied what start-up had left. Four collector threads instead of 23
shortened them to 3 to 8 ms, and gave the best run of its series (2.30 / 6.6 ms). The defaults are now a 512 MiB initial
heap, promotion after one collection, and four threads. Huge pages for direct buffers showed no effect.
