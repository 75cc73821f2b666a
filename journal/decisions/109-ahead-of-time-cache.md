# An ahead-of-time cache does not replace the warm-up

## Problem

A follower has never run a leader's code. `server.warmup` hides that with a cluster in memory, in 533 lines
([entry 29](29-warm-up-and-standby-connections.md)). JDK 25 can store linked classes and method profiles from a training run, which might make
that code, `Preloader` and the class list unnecessary.

## Method

A real node of `17bcc0da` was trained for 24 s at 9,000 appends/s, with six readers and six transfers. Its cache has 49 MB, and takes 4 s to create.
A temporary switch turned the warm-up off; commit `0c33ea0a` has it, with the scripts. Each run of 19 s reached 150,000 appends/s after 3 s, transferred the leadership at 11 s and killed the
leader at 15 s. The variants took turns on an otherwise idle 32-core guest, and all 12 runs verified.

| Variant | Slowest append of the transfer, ms | Of the kill, ms | Server cores |
| --- | --- | --- | --- |
| Neither | 195, 252, 165 | 260, 230, 401 | 7.5 to 8.0 |
| Warm-up | 122, 87, 58 | 223, 212, 195 | 7.7 to 8.1 |
| Cache | 109, 118, 128 | 165, 309, 324 | 7.2 to 7.5 |
| Both | 42, 77, 42 | 203, 199, 189 | 7.7 to 7.9 |

In seconds 2 to 12 of `light`, the cache lowered the p50 from 2.8, 2.5 and 2.4 ms to 1.9, 2.3 and 2.1. The five nodes used 2.2 to 2.3 cores without
it, and 2.3 to 2.4 with it.

## Decision

The warm-up stays. The cache alone is slower than the warm-up alone, in the median of both faults. I had expected the stored profiles to end the
compilers' work early, but the cache holds no machine code, and the CPU time did not fall at a light load.

With both, the first transfer takes half as long. That is not the default: a cache fits one JDK build and one set of jars, so each user would have
to train it after each upgrade. `conf/server-jvm.options` has the options for those who want it.

`Preloader` and the class list stay too. [Entry 82](82-class-archive-and-caveats.md) measured the cache for commands, where it gained nothing; that was not repeated.
