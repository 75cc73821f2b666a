# The block cache under faults

An independent model-run test read the code of the [block](../decisions/401-blocks.md) cache, and ran nodes, proxies and
clients as separate processes on one overloaded machine. It found no lost record and no wrong byte, and three faults.

## Finds

| | Trigger | Effect | Broken promise | Cause |
| --- | --- | --- | --- | --- |
| 1 | A reader of a quiet log is paused, while the proxy also follows a log of 40 MB/s | A proxy with `tail-cache-bytes=128MiB` had 935 and 928 MiB resident within 35 s | The setting limits the cache | Each queued view of 20 KB kept a segment of 4 MiB allocated, and the cache then allocated beyond its limit |
| 2 | One reader of a log with 32 partitions waits for a paused S3 store | A read of 3,000 records of another log got at most one record in over 40 s, and took 1 s from the node | A slow reader delays no other | All logs shared eight backlog fetches, and one that received nothing kept its turn for 10 s |
| 3 | A read through a proxy starts or resumes at an offset that only the archive has | It failed with `NO_QUORUM` or, with `follow`, hung, at 4 or 5 of 6 offsets | All guarantees for reads hold through a proxy | The replica answered from the start of the archive's block, so the second part did not continue the requested offset |

| | Runs that showed it | Without the trigger | Release 0.4.0 | With the fix, one run |
| --- | --- | --- | --- | --- |
| 1 | 2 of 2 | 265 MiB | Not measured; its proxy was not listed with that setting | 267 MiB |
| 2 | 2 of 2 | 1.3 to 1.7 s | 17 to 30 s | 4.3 s named and 8.0 s chosen automatically; the node took 9.4 s under that load |
| 3 | 3 of 4; the fourth did not wait for the local cut | 6 of 6 offsets | 6 of 6 | 6 of 6 |

The fixes are "Keep late and paused readers of a proxy from delaying others" and "Begin an archived block at the entry of
the requested offset". They were tested on a merge of both, before the first was on the main branch.

## Fault runs

Five nodes and three proxies, with caches of 256 KiB to 64 MiB, served five logs at about 7 MB/s. Two were partitions, one
had an archive, and the busiest were cut during the run. Records had 24 bytes to 3 MiB, some with LZ4 or Zstandard, with commands
between them. There were 22 native readers (filtered, local, slow; with a named, a chosen or no proxy), two HTTP readers
and two Kafka consumers. Up to three nodes, or a proxy, were killed, paused or cut off, and leaderships moved.

The checker compared each record's bytes and offset with its acknowledgement and with all other readers. It also checked
density, session order, filters, the end at each opening, `BELOW_FLOOR`, and progress within 45 s.

| Code | Faults | Acknowledged | Records read: native, HTTP, Kafka | Result |
| --- | --- | --- | --- | --- |
| The block cache | 8 | 201,067 | 1,105,964, 22,373, 48,727 | Find 3 |
| With credit and lost ranges | 12 | 239,035 | 1,565,585, 36,876, 91,900 | Find 3 |
| With the fixes, and clients of 0.4.0 | 5 | 129,465 | 801,277, 20,431, 15,783 | No violation |

## Other tests

- **Restores.** Plain, sharded, local and HTTP reads through two proxies were compared with a node's, before, inside and
  after lost ranges. There were two restores of all disks, one with a paused proxy, and two from the archive. Before the
  fix of find 3, 3 of 76 comparisons differed, all in the log with an archive; with it, none of 96. Followers that had seen lost
  records got `HISTORY_DIVERGED`, and those at the restored end continued.
- **Rights and retention,** under TLS. A late reader of 4,000 cached records ended after 420 to 455 with the right error,
  after each of a revocation, an eviction, a cut and a deletion.
- **Partitions.** 400 MB in 200 partitions took 2.8 s from the node, and 2.8 to 3.5 s through a cold proxy.

## Not tested

Conditions, rewinds, instances of a sharded consumer, Kafka clients across a lost range, a rolling upgrade of nodes, and a
failing cache disk. All traffic used loopback without delay, where the readers of a process share no blocks. Whether any
reader without a proxy switched to blocks was not observed.
