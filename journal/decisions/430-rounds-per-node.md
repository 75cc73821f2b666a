# Rounds per node

**Problem.** At 100,000 records/s on one 32-core machine, one partition cost 55 to 58 server CPU seconds per million records, 32 cost 195 to 220, and 256 cost 216 to 220.
Each log started a round whenever it could, so spare processors became smaller entries. Coalescing counted at most 10 entries per log and window, and began at 100 per
*event loop*. With eight loops, a node with fewer than 80 busy logs never coalesced.

**Method.** Five nodes on tmpfs, three checkpointing readers, Zipf keys, and `rack-relay=off`. A trial build switched its parameters every 3 s within a run, after 22 to 28 s.
Each figure is the median of three verified runs, and omits the compilers. A p99 is that of a typical second. Readers did not stripe. The generator took 6 to 9 more cores.
[Entry 433](../measurements/433-partition-cost.md) has whole runs with default settings.

## What each change gains alone

256 partitions, before the changes of [entry 432](432-cheap-turns.md). Times are in ms.

| Tick | Least iteration | Server cores, 8 loops | p50; p99 | Server cores, 3 loops | p50; p99 |
| --- | --- | --- | --- | --- | --- |
| None: only coalescing by the node's load | 1 | 18.0 | 15; 51 | 15.1 | 11; 34 |
| 6, with a phase per node | 1 | 15.8 | 14; 42 | 13.2 | 11; 29 |
| 10, with a phase per node | 1 | 14.7 | 14; 36 | 12.0 | 13; 29 |
| 10, all nodes in phase | None | 15.1 | 20; 52 | 12.5 | 12; 30 |
| **10, all nodes in phase** | 1 | 14.3 | 14; 33 | 11.7 | 12; 28 |

With those changes, and eight loops:

| Partitions | Tick | Least iteration | Other | Server cores | p50; p99 |
| --- | --- | --- | --- | --- | --- |
| 32 | 3 | None | Two rounds in flight | 12.8 | 4.2; 10.1 |
| 32 | **3** | 0.5 | | 11.1 | 4.6; 10.0 |
| 32 | 3 | 0.5 | Two rounds in flight | 11.5 | 4.6; 9.9 |
| 32 | 3 | 1 | Two rounds in flight | 10.3 | 6.1; 11.6 |
| 32 | 5 | 0.8 | Two rounds in flight | 8.5 | 6.5; 11.9 |
| 32 | 5 | 0.8 | That, and producers' rounds of 2 | 8.6 | 6.8; 12.0 |
| 256 | 7 | 1 | Two rounds in flight, producers' rounds of 2 | 14.6 | 11.1; 30 |
| 256 | 10 | 1 | | 13.6 | 12.0; 31 |
| 256 | 10 | 1 | Two rounds in flight, producers' rounds of 3 | 13.4 | 12.8; 30 |
| 256 | **10** | **2** | The same | 12.6 | 13.9; 31 |
| 1 | **None** | None | | 5.7 | 1.1; 2.9 |
| 1 | 1 | None | | 3.2 | 1.7; 4.0 |

## Decisions

- **The load is the number of busy logs,** where 100 entries/s count as one. The longest tick still allows that rate, so the policy's decision does not change its input. The
  loops' utilization would: a tick lowers it, which would end the tick. A leader with a backlog counts as busy, because overload also makes entries rare.
- **The tick is 0.6 ms times the root of that number.** The cost follows logs / tick and the delay follows the tick, and the root minimizes their sum. Ticks are whole milliseconds,
  so that a node's loops stay in phase. A phase per node gained nothing.
- **One busy log has no tick.** A tick of 1 ms would save 44% of its CPU time, and about meet the target of 30. It would also raise the p50 by half, and hold a synchronous producer to
  1,000 requests a second. The same cost falls on synchronous producers of six or more busy logs, for which `coalescing=off` remains.
- **One round in flight, and producers' rounds of 1 ms, stay.** Neither alternative measured a gain.
- **One answer per producer and round was not built.** A round is already one request per node, and the answers of an iteration share a write. Tripling the producers' rounds saved 1 to 2%.
- **Frames remain per pair of event loops.** Three loops instead of eight save 2.6 cores, which bounds the gain of one connection per pair of nodes. That would also hand every
  message to another thread.

**A wrong guess.** We tried to profile at a fifth of the rate with five times the tick, on six shared cores. Periodic work and the compilers do not scale down, and the run was overloaded.
