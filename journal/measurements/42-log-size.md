# Restart time and heap against the size of a log

## Problem

A full 4 TB log has 30,000 segments of 128 MiB, each with an index and a checkpoint file. Recovery verifies only the
entries after the last checkpoint, so the bytes should not matter; the number of files might. No disk here holds 4 TB, so
`bench/restart-time` varies the two apart: the bytes with real segments, and the count with segments of 4 KiB.

## Measurements

The time runs from `cluster start-node` until `read --limit 1` returns, so it includes the start of three JVMs. These runs
were on a busy machine with a warm page cache and a configured `disk-capacity`.

| Segments | File system | Restart, s | Live heap |
| --- | --- | --- | --- |
| 389 | ext4 | 2.8 / 2.7 / 2.6 | 8 MiB |
| 37,308 | tmpfs | 3.6 / 3.3 / 3.4 | 12 MiB |
| 361,784 | tmpfs | 7.2 / 7.3 / 6.9 | 46 MiB |

Each segment costs about 110 bytes of heap and 12 µs, for listing and parsing three file names. That is 0.4 s and 3 MiB at
4 TB, so neither is strictly independent of the size, but a manifest that replaces the listing would add a file to keep
consistent for a gain of less than a second. We only made the parsers test a name's suffix before its pattern, and did not
time that by itself.

A node without `disk-capacity` also adds up the sizes of all its files when it starts, which is one `stat` per file.
