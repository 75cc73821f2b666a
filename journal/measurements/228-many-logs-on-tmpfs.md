# 500 logs on tmpfs

`workloads/many-logs.json`, shortened to 42 s, at `ead37696` on a 32-core guest that ran nothing else. Its disk falls from 2.5 GB/s to about 420 MB/s after 8 GiB, also under `dd`
([entry 220](../decisions/220-strict-tests-of-shared-segments.md#the-stall-after-9-gb)), so the data was on tmpfs. Times are in ms.

| Run | Achieved | Append p50 | p99 | Elections | Cores: servers, load generator | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 152,905 | 79 | 390 | 267 | 22.0, 4.7 | 59 |
| 2 | 150,029 | 53 | 184 | 4 | 21.3, 5.1 | 57 |
| 3 | 150,171 | 38 | 134 | 5 | 21.6, 5.3 | 27 |

**All three ended as `incomplete`, so none is verified.** No append failed. My command printed neither the cause nor the counts of violations.

[Entry 183](183-many-logs-again.md) had a p99 of 64 with 1 s of steal, as the median over seconds, and no final read. The machine is nearly saturated, so the steal may explain the difference. A regression
is not excluded, since no older commit ran in turn; the changes of [entry 225](../decisions/225-segments-follow-the-rate.md) are among the candidates. Next: repeat this against `46cc8422`, and read the cause of `incomplete`.
