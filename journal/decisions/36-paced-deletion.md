# Deletion and downloads that stall the disk

## Problem

Unlinking a segment on a `discard` mount stalls the device ([09](../measurements/09-append-path-tuning.md)), and a snapshot download
seemed to raise the append p99 3.9 times ([17](17-snapshot-transfer.md)). That run's first cuts coincided with the
download. `bench/snapshot-latency` now cuts only in a phase of its own.

## Measurements

50,000 appends/s, five nodes and the client on one disk of an otherwise idle 32-core machine. Append p99 per second in
ms, as the median second / the worst second.

| Variant | Before | Upload | Download | Cut of about 1.6 GB per node |
| --- | --- | --- | --- | --- |
| Old, one run | 8.3 / 11.8 | 9.9 / 14.7 | 6.3 / 70 | 7.4 / 1,188 |
| New, run 1 | 6.9 / 12.0 | 10.1 / 11.7 | 6.1 / 8.6 | 5.9 / 35 |
| New, run 2 | 6.9 / 9.7 | 8.9 / 10.0 | 5.5 / 10.2 | 8.0 / 35 |
| New, run 3 | 7.1 / 10.1 | 10.0 / 11.1 | 5.7 / 8.5 | 5.4 / 30 |

The download's median never rose, so the 3.9 was most likely those cuts. Its one bad second was its last, when the
client flushed 256 MiB of dirty pages to the nodes' disk. The client now flushes each MiB.

The remaining 30 to 35 ms fall in the second of the cut itself. The guess, not checked, is the 250 or so checkpoint and
index files, which are small and unlinked at once.

## Options for deletion

| Option | Finding |
| --- | --- |
| Sleep on the log's maintenance queue | Rejected on paper: checkpoints would wait, and storage has no clock |
| Unlink, keep the descriptor and truncate through it | Rejected on paper: a large log needs 30,000 descriptors, `du` hides the space, and the process's end frees it all at once |
| Move to `deleted-files/`, and truncate on one thread (chosen) | Sits below the file system interface, so it covers cuts, logs, generations and snapshots alike, and resumes after a restart |

Each step is flushed, because ext4 discards at a journal commit and would otherwise merge the steps. The step of 1 MiB
and the pause of nine times its duration are first guesses; no others were tried. Budgets count a moved file as free, so
pacing ends when free space is low. A file with a second hard link is only unlinked.
