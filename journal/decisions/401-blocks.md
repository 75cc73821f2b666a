# Blocks, and readers without a proxy

[The main job collapsed](../measurements/400-main-job-at-full-size.md) because a record could be had cheaply only inside
a window of 0.6 s. A stripe is defined by a hash of offsets and by a subscription's state, so nobody can ask for one piece
of it again, or from someone else. The replacement needs a unit that every holder can name and supply.

## The unit

| Option | Judgment |
| --- | --- |
| Ranges of offsets | Their size has no bound, and a restore's lost range would span 10^14 of them |
| Sealed blocks of a fixed size | A quiet log would wait for its block to fill |
| **Ranges of the byte position** | Equal on all replicas, already in every entry header and in the segments' indexes. Chosen |

A request names any range, so the block size is in no stored format. It began as the unit of requests too, but 256 KiB
take 43 ms per hop on a link of 6 MB/s. Fetchers therefore ask for 64 KiB, and the 256 KiB remain the unit of disk reads.

The archive's index has no positions. A replica counts them from the block of the request's offset, by the sizes in the
index, which changed no format.

## History

A key with the leader epoch ids of a block is known only once the block is complete. Instead each part names the id
before and after it, and a fetcher accepts only the part that continues its own. That works for the open block, and
replaced a separate agreement between the sources of stripes.

## Requests inside a subscription

A stateless request would have needed its own barrier, rights, quota, pacing and detection of silence. Requests are
instead control messages of a subscription without credit, and their answers spend its credit. The quota's meter needed
four changed lines. A node of 0.4.0 shows by a missing field that it serves no blocks, so nothing depends on the cluster's
format.

The first version let a busy replica name a proxy that has the block. Proxies' ranks already keep the replicas at about
one copy, so it was removed before it was used.

## Readers without a proxy

One pushed subscription stays the default. It needs no requests, shares its buffers among readers, and is what filters,
local readers of a proxy and older clients use. A reader changes to the proxies' fetcher under the rule that used to start
stripes: 150 ms of congestion while its listener keeps up.

Its cost is lag on slow links, since stripes divided a log by batches and blocks divide it by 64 KiB. The highest lag in
the simulator, at 15 MB/s:

| Links to the followers, MB/s | Stripes | Blocks | Blocks, with replicas weighted by latency |
| --- | --- | --- | --- |
| 9, 9 and 9 | Below 20 ms | 20 ms | 24 ms |
| 2, 6, 9 and 13 | Below 20 ms | 68 to 82 ms | 38 to 40 ms |

Real links are ten times as fast. The weighting was not adopted, since it helps only beside a very slow link.

## Readers of one process

The first version (`df32ccf4`) deleted the shared subscriptions without a successor, since a proxy gives a whole host one
copy. That was a wrong guess: when a proxy dies, its eight readers need 1,250 MB/s through a link of 240, and never catch
up. They now share blocks. One fetches and keeps up to 32 MiB, and the others take their parts from there. Readers that
begin together wait for the last of them, if it is at most 16 MiB behind. None waits for one whose listener is blocked.

A cached part is no permission. Each other reader renews an empty subscription every second, and takes older parts only
once the supplier has continued them after that reader's own barrier.

## Disk reads of a cold reader

One reader took 1.2 GB of 1 KB records from five local nodes, twice, while `/proc/PID/io` counted their reads. Release
0.4.0 read **1.97 bytes per byte**. A transfer is just under 1 MiB, and the scanner read a frame that straddled its end
again from the start, which is the worst case for the large entries of a busy producer. It now keeps what it has, and
reads **1.19**. The rate was 420 to 580 MB/s in both, on a busy machine. That reader stayed on one connection.

A replica reads an entry whole. With entries above 256 KiB, several replicas therefore read the same entry for a fetcher.
That amplification was not measured.
