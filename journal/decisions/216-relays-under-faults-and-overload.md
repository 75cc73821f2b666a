# Relays under faults and overload

Simulated figures are from `LoadScenario` on links of 6 to 13 MB/s. A load of 1 is 15 MB/s.

## Does a limited leader send one copy?

A starved leader had sent 1.6 to 1.75 copies ([entry 165](../measurements/165-append-latency-between-machines.md)), and I expected resends. With its interface limited to 18 or 16 MB/s, the
simulated leader sent 1.08 and 1.11 copies over 5 s, and the excess was mostly trials of direct sends. At ten times the scale it sent 1.3 and 1.4 in the first second; that run then exhausted its heap.
The stripes of three readers over five replicas would add 0.6, which probably explains the rest. They were not changed.

## Three faults of the planner

| Symptom | Cause | Change | Gain |
| --- | --- | --- | --- |
| With three disks stalled, the leader sent over two copies in four of five seeds | A trial of direct sends succeeded while the load collected in the producers | Trials wait while an entry has been uncommitted for 50 ms | That test passes on six of six seeds |
| No commit for 1.6 s after two followers died | A run of 341 kB went to a relay that had died 150 ms before. Its timeout was 21 times an estimate that kept growing | A closed connection takes a relay out of use, and the runs of an unresponsive relay are due at once | The slowest append fell from 1,804 to under 150 ms |
| At a load of 3, throughput fell from 19 to 10 MB/s after 4 s, and on real processes from 25 to 8 | Batches grow to 512 KiB, and a latency sample was divided by the entry's size in runs. The estimate fell to a tenth of the queue's delay, so each probe was late and relaying ended | A large entry gets 8 ms more per run, and its sample counts in full | 18 to 21 MB/s throughout; about 17 on real processes |

`LimitedBandwidthTest` passed on one of five seeds before. With the first two changes it passed on five of six; seed 2 had a p99 of 28 ms against 25, with three relays near their capacity.
On the merged code it passes on four of six: seed 2 has slowest appends of 115 and 160 ms against 100 and 150, and seed 6 one of 44 against 25. Any change of the schedule can therefore fail it.
`PausedHostRoutingTest` failed on seeds 4 to 6, which was not examined.

## What failed

**An ordered test for lost entries** (`32bcb61f`, withdrawn in `46f981e0`). At the step to an overload, the empty append that tests for a loss overtakes relayed entries. The follower rejects it, its stream
restarts, and it stays behind, which costs its links. Testing only the last direct send avoided that, and gave 32 MB/s for a second and then 15 to 28. But the commit window then held both sessions'
windows in `FairOverloadTest`, so nothing queued, and the session with smaller batches got 115 records to the other's 200. Fairness needs a session window in bytes first.

**Failing only the sessions above twice their share** (`f10f3cbd`, kept). The former rule, any growing backlog, ended the busiest producer at the job's normal rate in two of two runs on a loaded machine,
and ends sessions that would fit once a busier one has failed. The new rule passes a test of the latter, but does not meet the target:

| Quiet machine, 3 readers, seed 1, 18 s | Producers that failed | Appends/s |
| --- | --- | --- |
| 24,000/s offered | 2 | 16,331 |
| 45,000/s offered | 21 | 11,336 |

On a loaded machine, 45,000/s gave 10 failures and 17,316/s. Sessions decide alone, so too many fail together, and equal sessions all do. The next step is for backlogged sessions to report their rate, and for the
leader to end only enough of the busiest. A follower that is 2 MiB slower than the quorum also drops out of an overload, and takes its share of the bandwidth with it.

## The p99 of 17.5 ms

It did not recur, so there was nothing to bisect. Each run measured 18 s after a warm-up of 15 s on a quiet machine, with the code of `46f981e0`, and was verified. Times are in ms.

| Build | Seed | Append p50 / p99 / max | Delivery p99 |
| --- | --- | --- | --- |
| Default | 1 | 2.2 / 6.0 / 19 | 11.3 |
| | 2 | 1.8 / 4.8 / 14 | 7.0 |
| | 3 | 2.1 / 6.1 / 38 | 9.5 |
| | 4 | 2.0 / 6.6 / 96 | 17.8 |
| A window of 8 batches, and no rule for pausing hosts | 1 | 2.3 / 6.8 / 26 | 14.0 |

Neither suspect costs anything. On a loaded machine the slow appends of a short run were mostly in its first seconds, so the one run probably measured a warm-up; the changes above may also have helped.

The full job with a follower killed (seed 3, 15 s) was verified, with appends at 8.0 / 59 / 182 and a delivery p99 of 150. It had one election, whose cause was not recorded.
