# Sharing flushes between logs

**Problem.** With 500 Zipf-loaded logs, nearly every record is alone in its log's flush. At 60,000 records/s that asks five
replicas on one disk for up to 300,000 flushes a second, each of which extends a file and so commits the file system's journal.

**Options.**

| Option | Outcome |
| --- | --- |
| A flush per log (`shared-flush=off`) | Measured below |
| O_DIRECT writes to each segment, then one flush of any file | Not built. fdatasync(2) promises only the data of its own file, and a write that extends a file needs its own metadata. It would also keep one disk write per record |
| `syncfs` | Not built. It waits for every dirty file of the file system, those of snapshots and of other programs too |
| All logs stored in one file for good | Not built. A log could then free no space by itself |
| A write-ahead log for all (`always`) | Built; the simulator uses it. It writes a hot log's bytes twice, and `peak` already needs most of the disk. Its speed was not measured |
| A write-ahead log for the quiet logs (`auto`) | Chosen |

**Measurements.** One run each, 12 s measured, on the quiet 32-core machine at commit `f40010f`; 8 GiB per node, and no cut
occurred. Times are in ms. The overloaded runs were stopped before their verification, and show their 30th second.

| Logs, records/s | `shared-flush` | p50 | p99 | p99 of the quietest 50 logs | Disk writes/s, MB/s | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1, 150,000 | `auto` | 3.1 | 7.1 | | 15,400, 804 | 5.3 |
| 500, 60,000 | `off` | 449 | 1,048 | 627 | 35,500, 414 | 18.8 |
| 500, 60,000 | `auto` | 12.8 | 44 | 37 | 38,800, 682 | 19.6 |
| 500, 150,000 | `off` | 967 | 1,507 | | 31,000, 822 | |
| 500, 150,000 | `auto` | 782 | 1,442 | | 27,600, 1,093 | |
| 500, 150,000 | `auto`, hot from 1/8, 4 event loops | 1,237 | 1,638 | | 22,800, 821 | |

Sharing lowers the p99 24-fold at 60,000/s, but the goal of 21 ms at 150,000/s is far off. The guess had been that flushes were
the only obstacle. Three more are visible, and none has been isolated:

- **CPU.** An entry costs 12 messages and five flush completions whatever its size, and 60,000/s already takes 20 cores. These runs
  precede the limit of two rounds in flight per log, which joins more records in an entry.
- **Bandwidth.** About 70% of the bytes are written twice, so 150,000/s needs about 1,300 MB/s of the one disk.
- **Small segments.** A 500th of 8 GiB gives segments of about 512 KiB, and each new one costs several flushes that cannot be
  shared. The workload now has 64 GiB; it has not been measured so.

**Recovery.** The first design replayed any logged entry that followed the recovered tail. That is safe for Raft, but a
truncated entry could return after its truncation was reported durable, which storage's contract forbids. Records now carry a
per-replica epoch that changes before a truncation. The price of the write-ahead log is that such a recovery needs free space.
