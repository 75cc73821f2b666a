# Cost of the format 3 fixes

Position tokens, persistent markers, the timestamp index, `RecordSource` and the request table all touch the main job. A first single run
of it had an append p99 of 74 ms, where 0.2.0 once had 9, so I suspected a regression.

Both ran in turn on one otherwise idle 32-core guest: 15,000 appends/s, 120 checkpointing readers, flush stalls, network namespaces
without link limits, 20 measured seconds. Every run verified. Cells list seeds 1, 2 and 3.

| | 0.2.0 | With the fixes and the restructuring |
| --- | --- | --- |
| Append p50, ms | 3.9 / 5.7 / 3.7 | 4.0 / 3.6 / 4.6 |
| Append p99, ms | 15.3 / 32.4 / 17.0 | 30.7 / 17.7 / 26.0 |
| Delivery p99, ms | 24.7 / 48.1 / 29.4 | 46.1 / 27.9 / 43.8 |
| CPU seconds of the guest | 983 / 875 / 890 | 939 / 900 / 904 |
| Seconds that its CPUs waited for the host | 19 / 104 / 18 | 18 / 17 / 44 |

The CPU time is equal within the noise. The median p99 is higher but inside the old range, so three runs neither show nor exclude a cost.

`workloads/stall.json` ran four times each, in turn, with 150,000 appends/s. Every run verified.

| | 0.2.0 | `01efd9ea` |
| --- | --- | --- |
| Append p50, ms | 3.10 / 2.11 / 2.11 / 2.18 | 2.29 / 2.15 / 2.19 / 2.17 |
| Append p99, ms | 8.17 / 5.43 / 6.04 / 6.24 | 6.50 / 5.69 / 5.96 / 5.72 |
| Append p99.9, ms | 62 / 60 / 65 / 77 | 68 / 60 / 64 / 67 |
| Server CPU seconds per million records | 32.7 / 37.0 / 37.1 / 37.9 | 37.8 / 37.8 / 37.9 / 38.0 |

Latency is unchanged. The median CPU cost is 2% higher; which change causes that is not isolated.
