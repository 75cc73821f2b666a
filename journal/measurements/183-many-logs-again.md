# Many logs with shared segments and batched messages

`workloads/many-logs.json` at 150,000 records/s on a 32-core guest, for 38 s and measured from second 25. Each row is **one** run, without the final read.
Times are in ms.

## On the guest's own disk

Every run on this disk stalled for seconds from about second 22, after 8 to 10 GB, whatever the variant. Five of the nine then wrote 365 to 430 MB/s to the
end. Plain direct writes to new blocks of such a disk ran at about 420 MB/s, on a loaded guest. `peak` overwrites its segments, but this workload still fills the disk, so we
attribute the stalls to thin provisioning. The table therefore has the medians of seconds 15 to 21. The host's steal differs too much to compare the variants.

| Variant, each including the earlier ones | p50 | p99 | Steal, s | Disk bytes per acknowledged record |
| --- | --- | --- | --- | --- |
| Write-ahead log | 561 | 1,188 | 96 | 6,632, in overload, where few flushes are shared |
| Shared segments | 172 | 512 | 168 | 5,277 |
| One message per link | 51 | 142 | 72 | 5,514 |
| Fewer turns | 38 | 115 | 47 | 5,335 |
| A producer's rounds | 41 | 109 | 44 | 5,390 |
| All, with G1 instead of ZGC in the load generator | 23 | 57 | 8 | 5,538 |
| All, with four event loops | 22 | 57 | 3 | 5,468 |
| All, with iterations of 2 ms | 25 | 68 | 25 | 5,299 |
| All, with `shared-segment-bytes=0`, which copies nearly every shared entry | 606 | 1,294 | 2 | 5,462, in overload |
| All, on tmpfs; seconds 25 to 38 | 20 | 64 | 1 | |

The records' keys and values alone are 5,000 bytes on five replicas.

The next step is the same series on a file system whose blocks have been written before, and on a quiet host. Only that can show what each change gains by itself.

## Counts per record

All changes, 20,000 records/s from 6 producers, on a machine with a load average above 100. One verified run of 15 s each, so much of the code was not yet compiled.

| Per record, on five nodes | 1 log | 50 logs | 500 logs | 500 partitions |
| --- | --- | --- | --- | --- |
| CPU time of the event loops, µs | 44 | 102 | 119 | 280 |
| Wakeups of all threads | 1.2 | 2.4 | 1.3 | 4.4 |
| Calls of `write`, `writev` and `pwrite` | 0.44 | 1.2 | 0.34 | 2.4 |
| Disk bytes | 5,643 | 6,268 | 6,057 | 7,030 |
| Append p50, ms | 9 | 44 | 407 | 17 |
| Elections in the run | 0 | 2 | 313 | 62 |

The run of 500 logs lacked CPU time, which made its batches large and caused its elections. Cost still follows the number of entries, and so the number of busy logs.
At this rate a shared flush is small, so repeating its last block adds more bytes than at 150,000/s.

## An idle log of 4,096 partitions

Five nodes on a loaded machine, with their data in memory, 25 s after 12 records per partition.

| Cost | |
| --- | --- |
| A node's event loops | 2.5% of a core and 300 wakeups a second; a sixth of it is the scan for changed leaders |
| A node's heap | 30 KB per replica, in about 630 objects. The largest is the writer's partial block of 4 KiB |
| A node's descriptors | One per replica that has been written |
| A client's heap | 4.1 KB per partition for a session, and 3.0 KB more for a reader |
| Creation; the first append to every partition | 80 s; 8 s |

Closing an idle replica's segment would free the descriptor and the block, for an open and a read before its next append. That was not built.
