# Writes that complete on the event loop

## Problem

A write passes from the log's event loop to a write thread and back. In the [timeline of `peak`](175-append-timeline.md) that takes about 0.1 ms each way, and
the write threads use 1.1 of the servers' 6 cores. A probe ([130](130-append-path-counts.md)) promised 0.07 to 0.15 ms from io_uring.

## Design

With `async-writes`, a batch that only extends the open segment becomes one `IORING_OP_WRITE` with `RWF_DSYNC`. The loop polls the ring's descriptor with
its sockets. Everything else, such as a segment start, a truncation or a batch over 1 MiB, still runs on a write thread. One batch is in progress at a time, so two
writes never cover one block.

| Option | Finding |
| --- | --- |
| Linux AIO | `io_submit` blocks when the file's times or extents need the file system's journal, and a stalled disk would then stop the heartbeats. The probe also found it slower |
| Netty's io_uring transport | It would move the sockets too, and a stall could no longer be injected into file writes alone |
| A ring through the foreign function API (**chosen**) | About 200 lines, and no native library |

**A write can outlast its process.** The kernel frees a killed process's ring in the background, and a late write could overwrite a block that the next process
has since extended and acknowledged. Each ring therefore holds the data directory's lock as a registered file. The first run with power losses met the
same delay, as a mount that stayed busy after the kill.

**Injection.** The stall library now also intercepts `syscall`. During a stall it answers a submission at once, and passes it to the kernel afterwards. `FlushStallIT` shows for
both settings that two stalled disks block no acknowledgement and that three block it. Power losses shut the file system down, which reaches the ring as it is. A third of the
simulator's seeds use the setting.

## Measurements

An otherwise idle 32-core guest, whose one disk has no forced unit access; `peak`, seconds 15 to 22, with tracing. The whole machine includes the load generator and the kernel's threads.

| | p50, ms | p99, ms | Server cores | Whole machine, cores |
| --- | --- | --- | --- | --- |
| Write threads | 2.48, 2.23 | 7.1, 5.8 | 6.7, 6.0 | 11.8, 10.9 |
| `async-writes` | 2.60, 2.44 | 7.7, 6.9 | 5.5, 5.7 | 10.8, 10.9 |
| `light` without the optimizing compiler, write threads | 2.32 | 4.3 | 1.0 | 1.1 |
| The same with `async-writes` | 2.64 | 6.2 | 1.0 | 1.1 |

The gain is within the noise. From a replica's receipt to its durable point, `peak` took 0.73 and 0.91 ms with threads, and 0.80 twice without. The copy and the submission,
0.05 ms, now occupy the loop, and a kernel thread is woken for the flush. In `light` the kernel passes most writes to a worker thread of the ring, probably because each must update the file's times.

## Decision

The setting is off. It moves CPU time from the process into the kernel, and did not lower the latency here. A disk with forced unit access needs no separate flush after such a
write, so it may gain; we had none to measure.
