# A benchmark across machines

## Problem

The full job has 60 producers and 120 readers at 150,000 appends/s, which is 18 GB/s of reads. One client machine cannot
receive that. `tidemark bench` verified through one table in memory, and `tidemark scale` gave each process its own logs.
On an existing cluster, a workload with stalls ran without them and printed `verified`.

## Decisions

**One code path.** A run has a `ProcessGroup`, and a lone process is a group of one. `Rendezvous`, which `scale` shares,
exchanges values through a log of the cluster. It gained heartbeats in place of a timeout for each phase, because the final
read has no useful time limit, while a dead process should end a run of 10 minutes early. The first writer of an index owns
it, so a repeated command cannot disturb a running group or take an old run's results.

**Verification.**

| Option | Assessment |
| --- | --- |
| Send every table to one process | Not built. 90 million entries from each of 24 processes, through the cluster under test |
| One digest for each producer | Not built. Fails for readers that start late or are evicted, and for stored records without an acknowledgement. Names no offset |
| Additive digests for each range, then exact entries where they differ | Chosen. The entries pass through the existing `LogVerifier`, so each violation is defined once |

Ranges have at most 16,384 offsets, and end wherever any process's reads begin or end. Entries are exchanged for about
262,144 offsets at most; any remainder makes the run `incomplete`. Each process checks floors against its own consumers,
and the coordinator against its snapshots.

Three processes with synthetic histories of 93 million records and heaps of 900 MiB compared them through a local cluster in
2.3 to 2.6 s, and each named the two records that were swapped at offset 80,000,000. Memory still grows by 8 bytes per record
in each process. Comparing during the load would make it constant, but would add traffic to the measurement.

**Clocks.** No record is received before it is sent. The fastest record in each direction between a process and process 0
therefore bounds their offset, without assuming symmetric delays and without a port of the benchmark's own. With one wall
clock 7 s ahead (libfaketime), the estimate was 6,999.82 ms. The bounds are much wider than that error: 4.5 to 5.3 ms for
each process on one busy machine. The first guess was that simultaneous probes wait for each other's flushes. Random
intervals between the probes gave 4.6 to 5.3 ms, and were removed. Drift is measured afterwards and reported, not corrected.

**Stalls.** A shim that stalls on a timer of its own needs no controller, but cannot target the leader, and has no way to
report to the run. Instead a process on each server derives the workload's schedule from the seed and applies it to its own
nodes. A killed controller would have blocked a node forever, so the shim now checks that the controller exists.

**The longest gap** between acknowledgements cannot be merged from each process's longest. Each process now sets one bit for
every 0.1 ms with an acknowledgement, 750 KB for 10 minutes.

## Runs

All were on one shared 32-core machine, and say nothing about speed. The full rate and separate machines have not been run.

| Run | Result |
| --- | --- |
| 26 processes (4 producing, 20 with 120 readers, 2 stalling), TLS, 500/s, all five nodes stalled together for 300 ms | 26 identical results, `verified`; 15 of 15 stalls blocked a flush; longest gap 302.6 ms; clock uncertainty 15 ms |
| 5 processes, 2,000/s of 4 KB on disks of 128 MiB, two paused evictable readers | `verified`; 2 evictions, 31 cuts, 25 of 25 stalls blocked a flush |
| The log fills its disk | The coordination log kept working; `incomplete`, with 16,502 unacknowledged |
