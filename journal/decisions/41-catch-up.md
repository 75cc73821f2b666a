# Readers and replicas that are behind

## Problem

Each reader that was behind read the disk by itself, 1 MiB at a time and without a limit, as did the leader for each
follower. A first version of `catch-up` (6 GiB per node, 65 s) showed what that costs: the disk read 1,340 MB/s for a reader
and a replica that averaged 300,000 records/s each, and the append p99 reached 4 s. Reading the code gave three more faults:

- A reader with little credit was read 1 MiB and sent only what the credit allowed. The rest was read again.
- A push beyond 1 MiB was cut off, and its remainder fetched again through the log's event loop.
- Thirty readers that fall out of the tail cache at 150 MB/s need 4.5 GB/s from one disk just to keep their distance, so
  they could never return. `fan-out` at 150,000/s showed it: 2.6 GB/s of reads, and then `DISK_FULL`.

## Wrong guess

We expected to need read-ahead with several transfers in flight. But `dd` read 2.2 GB/s with one 1 MiB `O_DIRECT` transfer
at a time, and a reader's 8 MiB window already overlaps the next read with the sending of the last. What remained was four
thread handoffs per read, so a read now covers the reader's credit, up to 4 MiB, and nothing is read speculatively.

## Design

- **Shared reads.** A disk read serves every waiting reader whose offset it covers. A replica has two in progress: one takes
  the readers in turn, so none starves, and one serves the lowest offset, which moves the last reader forward until it joins
  the next. `DiskReadQueueTest` shows 30 scattered readers catching up on a disk with four times the append rate. A cache
  of recent disk reads would merge only readers that are already within its size of each other. This has no timing of its
  own with real processes.
- **A budget per node**, `catch-up-bytes-per-second`, which readers and the leader's reads for followers share. A fixed rate
  is wrong at both ends: below the append rate nobody catches up, and on a saturated disk it is still too much. So it is at
  least three times the append rate, falls to a quarter while over 4 MiB wait for a flush, and is off on an idle node.
  That quarter was below the append rate, a fault; it is now at least twice that rate ([63](63-kafka-listener.md#against-kafka)).
- **The tail is not evicted**: these reads bypass the page cache and never enter the tail cache.
- **Readers leave a new leader.** Each message says whether it comes from the leader. The client moves after a random 0.5 to
  1 s, and doubles that while it keeps returning. A refusal by the leader would have failed readers that have no other replica.

## Measurements

One run each, on the first version of the workload. Rates are records per second during the catch-up.

| Version | Reader | Replica | Append p99 meanwhile, ms |
| --- | --- | --- | --- |
| Before | 303,000, unfinished | 292,000, unfinished | 4,131 |
| Shared reads of 1 MiB, no budget | 232,000, unfinished | 184,000, unfinished | 5,018 |
| Shared reads of up to 4 MiB, a fixed budget of 512 MiB/s | 386,000 | 279,000, unfinished | 518 |

These runs say little about the product. With 30 GiB in use, the shared virtual disk had phases of several seconds in
which it moved only 500 to 800 MB/s in total, and one run had a p99 of 1 s before any catch-up began. Those phases motivated
the budget's reduction under congestion. The shipped workload uses 3 GiB per node; its figures are in
[entry 237](../measurements/237-runs-before-0.3.0.md#catch-up).

There the reader reached 540,000 records/s and the replica 340,000, with an append p99 of 15.9 ms. The leader still reads
1 MiB at a time for a replica; larger reads, or a follower as the source, are the next things to try.
