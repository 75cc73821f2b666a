# Late readers

## Problem

Both ten-minute runs of the full job failed because readers that had missed their proxy's cache got 15 to 35 MB/s ([entry 160](../measurements/160-full-job-on-machines.md)).
We had blamed the replicas' disks. The simulator has no limit on disk bandwidth, and reproduced the fault nevertheless: four readers that paused for 3 to 3.5 s then got
about 55 MB/s each, while the replicas sent their proxy three copies of the stream. There were three causes.

- Each late reader had a cursor of its own, with a window of 2 MiB. Nothing made cursors converge, and a proxy ran two fetches at a time.
- Each source of a stripe read the whole range from its disk, with direct I/O.
- The limit on readers stayed at its lowest value after delays that readers had not caused ([entry 212](212-standing-delay.md)).

## Design

| Part | Rule | Why |
| --- | --- | --- |
| Window | 1 MiB at first. Two cursors may have 8 MiB and stripes, the one furthest behind first | Ten cursors fit in about 80 MiB, whatever the number of readers |
| Merging | A cursor closes and waits if one behind it will arrive within 3 s, at half its speed or more | Waiting needs no memory, and a cache for the same distance would need 1 GB |
| Splitting | A cursor waits for its slowest reader, out of a budget of 4 s that refills while it gains on the log's end | A slow reader costs a fast one at most about half its speed |
| Memory | A reader holds no quota while it waits for a cursor | Readers that wait for a merge would otherwise block the one that they wait for |
| Blocks | From a backlog of 64 MiB, slots take turns over blocks of 1 to 2 MiB, and a source skips the others | A stripe of a quarter read 11 of 32 chunks in `FanOutTest`, instead of all |

Blocks are a parameter of `AssignSlots`, not the only slot function, because proxies that forward to each other would have to agree on their size. Changing the size starts the stripes again.

Not built: serving late proxies shortest-lag-first. By calculation the last of 15 waits for e^(2,250 / C) times its lag, where C is the replicas' spare MB/s: 5 times at 1,400, and 57 at 555.
[Entry 211](211-late-proxies.md) keeps them together instead.

## Results

One seed or run each. The parts were not measured separately.

| Case | Before | After |
| --- | --- | --- |
| Simulator, 150 MB/s, links of 45 to 205 MB/s: four readers of one proxy pause for 3 s | Six proxies: the lag grows by 0.63 s per second | Two proxies: current 7 s later, on one stream of about 250 MB/s |
| `LateReaderTest`: six readers at different offsets | Not current after 8 s | Current after 4.1 s |
| Real processes on a quiet guest, 106,000 records/s: the readers of two of six hosts pause for 5 s | Not run | The lag falls from 6.4 to 2.9 s in 11 s |
| The same at 90,000/s: one of three proxies with eight readers each is killed | On machines at 80,000/s, delivery grew to 8 s | Verified; the slowest delivery took 1.9 s, and the slowest append 1.8 s |
| A loaded machine, 15,000 records/s on limited links: the eight readers of each of three of six hosts pause for 9 to 10 s | Not run | Verified; all are current about 17 s later, at an append p99 of 11 ms |

The third run offered 150,000 records/s, which that guest did not commit, so producers were refused and the run is incomplete.

## Paused readers

Cursors now copy what they keep, since a slice holds a whole socket buffer. The caches shrink to a quarter while the buffer pool is above 7/8 of its limit, because the bounds of all uses
add up to more than 320 MiB. A reader that was current within 2 s may overdraw the quota, so that it does not queue behind paused ones.

`PausedReadersTest` has 400 paused native and Kafka readers; the proxy peaked at 325 MiB. **The test does not reproduce the error of [entry 190](190-cheap-deliveries.md#hundreds-of-paused-readers):**
the former code passed four variants of it too. It guards the bound, but does not prove that the copy was the cause.

## A marginal test

Four more bytes in `AssignSlots` made `StripedReadTest` fail. A trace showed two of four replicas replaced for their long queues at once, which left too little bandwidth. Only one is replaced at a time now.
That seed is current after 1.6 s instead of 2.0, and five others are as fast as before. Starting stripes after two messages instead of four changed nothing.
