# Transferring stored snapshots

## Problem

A manifest allows a cut, so it may commit only when a majority has flushed the bytes. Snapshots reach gigabytes, and a
transfer should not raise the p99 of appends by more than a factor of 2.

## Options

| Option | Finding |
| --- | --- |
| Bytes as log entries | Rejected on paper: they would sit in the append path, and be cut with the records |
| Peers pull after the leader has the whole snapshot | Rejected on paper: the last request would take as long as the transfer, and exceed the client's timeout |
| The leader copies each chunk as it arrives (chosen) | Finishing takes one flush. A replica that delays a chunk by 2 s is dropped if a majority remains, and fetches the snapshot afterwards |

Opening an upload is an entry, whose index is the snapshot's id. A replica therefore knows from its applied state alone
when a blob can be deleted. A flush report counts only if its nonce is the one that the leader knows for that follower.

## Measurements

A snapshot of 1.2 GiB to an idle log on five local nodes: upload 9.6 s and download 5.9 s, with a client heap of 48 MiB.
The nodes' peak resident size went from 192 to 228 MiB before to 235 to 348 MiB after.

`bench/snapshot-latency` (50,000 appends/s, 256 MiB at 32 MiB/s), one run, with five nodes and the client on one disk and
other work on the machine. Median of the p99 of each second:

| Phase | p99 | Ratio |
| --- | --- | --- |
| Before | 6.8 ms | |
| Upload | 11.6 ms | 1.7 |
| Download | 26.2 ms | 3.9 |
| After (4 s) | 15.8 ms | 2.3 |

**The factor of 2 is not shown.** The log's first cuts begin at about the same time as the download, the client writes
the file to the nodes' disk, and the latency stayed high for 2 s after it, so the cause is open. The rate of 32 MiB/s is a
guess that has not been compared with others.

The cause was found later: see [36](36-paced-deletion.md).
