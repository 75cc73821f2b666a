# A large cut on a nearly full disk

## Problem

`peak` with one paused, evictable reader had a p99 of 1,940 ms. All of the slowest 2% of the appends overlapped large writes, which took 8 ms at the median and 43 ms at
p99, instead of 3 and 5. The disk was slow, not the consensus.

[Paced deletion](36-paced-deletion.md) ends while space is low, and an eviction happens exactly then. The used space was measured at most every 250 ms, so
it still seemed low after the first segments were gone, and all segments of that interval were unlinked at once.

## Change

The deleter subtracts each file that it unlinks from the last measurement. It then unlinks only as many as restore the reserve, and paces the rest.

One run each, in turn on one 32-core guest. The later commit also has [131](131-run-to-completion.md) and [132](132-early-compilation.md).

| ms | p99 | Slowest append | p99 of each second around the eviction |
| --- | --- | --- | --- |
| Before | 1,590 | 1,751 | 8, 177, 1,688, 1,704, 1,073, 217, 7 |
| After | 15 | 50 | 9, 8, 15, 38, 7, 8, 8 |
