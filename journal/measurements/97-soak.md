# An hour under faults

`workloads/soak.json` ran on three 8-core guests at once, at commit `9fabed7`. Trials of 75 s had held 50,000, 62,500 and 75,000
appends/s, so we chose 75,000, one rate above it, and a lower one with TLS. No higher rate was tried. A restart hides a leak, so faults
got `max_node_id`, and nodes 4 and 5 ran for the whole hour. The 90,000/s run gave the benchmark 6 GiB of heap.

| Appends/s | Acknowledged | Wrong answers | Result | Cause |
| --- | --- | --- | --- | --- |
| 40,000, TLS | 143,661,902 | 0 | `verified` | |
| 75,000 | 262,908,976 | 0 | `incomplete` | Two failed restarts; a reader stopped in second 3,497 and never resumed |
| 90,000 | 320,273,008 | 0 | `incomplete` | One failed restart; a reader stopped for 53 s |

## A reader that stopped forever

Both times the floor stopped when a paused leader was replaced, and some 25 s later the log refused appends and named the consumer.
The first guess was a checkpoint that waited for its timeout of 60 s. But the reader resumed one second after an unrelated follower
was killed, so it had been waiting on a healthy connection.

A reader that changes replicas with a full window subscribes with 1 byte of credit. If it used its records before the connection was
established, the client released the bytes but skipped the grant. The new replica sent one batch, which was less than the quarter of a
window that triggers the next grant. The client now grants again when the replica confirms the subscription.

`AsyncSubscriptionTest` reproduces that stall and fails without the fix. **That it caused the two stops is an inference**: we have no dump
of either. Pausing the leader every 8 s at 75,000/s, 261 times for each build, stopped no reader with or without the fix.

## Failed restarts

The benchmark chose ports from 30,000 to 32,767, "below the ephemeral range". On these guests that range starts at 16,384, so a
connection took a killed node's port. In the 75,000/s run, two later disk faults then left the log without three active voters for 48 s.
The benchmark now reads the range. We reserved the ports by hand for the last 20 minutes of the three runs.

## Resident size

Live heap, direct memory, descriptors and threads showed no trend. The resident size did rise: between the first and the last ten minutes by
77, 52 and 188 MiB in the three runs, and by 104 MiB in the hour at `5f12b6c` (below).

In that hour, the two nodes were sampled every three minutes with `jcmd System.map`, which labels the mappings of `/proc/PID/smaps`, and with
`VM.native_memory` and `System.native_heap_info`. A cell has node 4 and node 5, in MiB.

| Second | Resident | Java heap | Code, classes, GC, stacks, files | Other anonymous mappings | Allocated by `malloc` | Free in its arenas |
| --- | --- | --- | --- | --- | --- | --- |
| 218 | 819, 812 | 323, 320 | 92, 91 | 404, 401 | 294, 300 | 228, 227 |
| 910 | 903, 877 | 325, 322 | 93, 92 | 486, 463 | 265, 293 | 351, 289 |
| 1,947 | 891, 918 | 326, 323 | 94, 93 | 472, 502 | 275, 278 | 313, 349 |
| 3,561 | 951, 951 | 327, 324 | 94, 93 | 530, 533 | 303, 294 | 348, 361 |
| After `System.trim_native_heap` | 798, 769 | 327, 324 | 94, 93 | 377, 351 | 303, 294 | 348, 361 |

From second 218 on, the JVM's own mappings grew by 6 MiB, and the allocated bytes ended where they began. The rest of the rise is free memory in the
40 arenas. Nearly all allocated bytes are direct buffers, which are allocated and freed throughout the run. glibc's `malloc` raises its `mmap` threshold when a mapped
block is freed; here only 9 MiB remained mapped, so the 4 MiB pool chunks came from the arenas. An arena shrinks only from its top.

To test that, a second guest ran 15 minutes with `MALLOC_MMAP_THRESHOLD_=1048576`, which keeps the threshold fixed.

| At about second 900 | Resident | Mapped by `malloc` | Size of the arenas | Free in them | CPU seconds per million appends, whole run |
| --- | --- | --- | --- | --- | --- |
| Default | 903, 877 | 9, 9 | 607, 573 | 351, 289 | 43.8 |
| Fixed threshold | 766, 757 | 260, 276 | 119, 106 | 94, 82 | 47.4 |

The arenas then grew by 9 and 0 MiB after second 218, instead of 94 and 56. That run verified its 66,812,281 records, with an append p50 / p99 of 16 / 3,357 ms. The guests and the
durations differ, so it does not measure the variable's cost, and the default is unchanged.

The number of arenas did not change after second 218, and each is limited by its peak, so the retained memory has a bound. We did not measure that bound: the highest sample still rose
by 17 MiB in the last ten minutes. The mean of the direct memory also rose, from 242 to 286 MiB; its highest samples in the 40-minute run below were equal. A longer run has to settle both.

## Verified runs

A cell has the highest sample of the first and of the last ten minutes, in MiB. The first row predates the two fixes above.

| Run | Acknowledged | Append p50 / p99, ms | Live heap | Direct memory | Resident | Descriptors | Threads | Disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 min, 40,000/s, TLS, `9fabed7` | 143,661,902 | 13 / 3,308 | 15, 13 | 209, 177 | 780, 858 | 203, 204 | 38, 39 | 1,353, 1,323 |
| 40 min, 75,000/s, `823c09f` | 179,306,577 | 8 / 2,279 | 13, 12 | 308, 308 | 878, 885 | 202, 197 | 37, 39 | 1,353, 1,323 |
| 60 min, 75,000/s, `5f12b6c` | 269,323,769 | 8 / 2,093 | 12, 13 | 272, 320 | 864, 968 | 202, 194 | 38, 39 | 1,322, 1,324 |

`5f12b6c` predates the changes to elections of [entry 88](../decisions/88-election-storm.md). The [final check](../reviews/99-final-check.md#the-last-commit) includes them.
