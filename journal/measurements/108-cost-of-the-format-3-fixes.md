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

`workloads/stall.json` ran once, just after the move and without a run of 0.2.0 beside it. It verified, with a p50 of 2.2 ms, a p99 of
5.8 ms and 38 server CPU seconds per million records.
