# Run to completion, and polling

## Problem

A producer's connection ran on one of two ingest loops. That costs two thread wakeups per append, which buy nothing while the log's loop is idle.
[130](130-append-path-counts.md) has the method; each figure is one run.

## Placement

| Producers' connections | `light` p50, ms | `peak` p50 / p99, ms; cores |
| --- | --- | --- |
| On ingest loops | 1.39 and 3.14 | 4.6 / 12.0; 5.8 |
| On the log's loop | 1.32 and 2.94 | 6.7 / 12.8; 4.6 |

The second `light` pair had the JVM's default thresholds, and also omitted commit notices. Both `peak` runs met a busy host.
At 50,000 requests/s one loop cannot read and answer all sockets and still start rounds promptly: a round took 3.7 ms instead of 2.0.

Neither placement wins, so `IngestPlacement` follows the measured utilization of the log's loop. A connection leaves above 50%. It returns once that loop and
its ingest loop have together stayed below 25% for a second, so that the return of both ingest loops' connections cannot exceed 50% again. Those
two limits are first guesses. Compressed batches stay off the log's loop.

A connection used to move at most once. Two callbacks of `RequestGuard` assumed that its loop did not change while they waited; they now use `Connection.dispatch`.

## Polling

With `busy-polling`, a loop polls for up to 1 ms while a commit or its own flush is due. After each poll in vain it skips twice as many replies, up to 64,
so a slow network or disk costs little.

| | p50 / p99, ms | Server cores |
| --- | --- | --- |
| `peak` | 2.31 / 6.5 | 6.2 |
| with polling, also in the client | 2.12 / 6.6 | 9.1 |
| `light` | 1.52 / 6.3 | 1.4 |
| with polling | 1.88 / 6.3 | 2.1 |

We expected the largest gain for `light`, and it was slower. Our guess is that Linux queues the woken write thread on the processor of the loop, which then does not
sleep; the loop now yields between polls. Polling is off by default: 0.2 ms of p50 and nothing of p99 do not justify half as much CPU time again.
