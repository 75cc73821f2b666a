# The flush path

**Problem.** Five replicas on one disk each write 150 MB/s, and an acknowledgement should take 5 ms at p99. Earlier
measurements of this machine gave 0.19 ms for an O_DIRECT overwrite and flush, and 0.59 ms for an append through the
page cache. So the flush path should change as little file system metadata as possible.

**Design.** All queued entries share one `fdatasync`. Writes use O_DIRECT and repeat the last partial block. The next
segment is a deleted segment's file, or a newly allocated one, prepared on the maintenance queue.

A roll would still need a directory flush for the new name, on all replicas at the same entry. It is avoided: the
spare's own name is durable, the rename is not flushed, and recovery recognizes a used spare by its header. The gain of
this step was not measured by itself.

## Measurements

A scratch program drove only the storage, open loop, for 10 s, and discarded the first 4 s. The 32-core machine (ext4)
was shared with builds and other clusters, at a load average of 27 to 144. **The figures suggest an order and nothing
more**; they are no evidence for or against the 5 ms target. Times are from the intended append time to the flush
callback, as p50 / p99 in ms.

| `direct-io` | `reuse-segments` | 1 replica, 1 MB/s, 1 MiB segments, two runs | 5 replicas, 50 MB/s each, 64 MiB segments, one run |
| --- | --- | --- | --- |
| on | on | 0.62 / 5.7 and 1.01 / 9.6 | 1.67 / 9.5 |
| on | off | 0.71 / 5.3 and 1.15 / 9.8 | 2.41 / 70 |
| off | on | 1.11 / 16.7 and 1.40 / 14.4 | 1.81 / 18.7 |

Both options are on by default, and can be switched off for a comparison on a quiet machine.

Not tried: filling new spares with zeros (it doubles the bytes written while a log grows), O_DSYNC, and more than two
spares. A log that deletes many segments at once reuses only two of them.

## The C library, not FileChannel

`FileChannel` has no `fallocate`, reports ENOSPC only as message text, and closes when its thread is interrupted. The
file calls therefore go through the foreign function API, which limits a node to Linux.

The JDK's default symbol lookup **bypasses `LD_PRELOAD`**: a preloaded `fdatasync` saw no call through it, and 9 calls
in a short run through `dlsym(RTLD_DEFAULT)`. With the default lookup, injected flush stalls would have had no effect.
