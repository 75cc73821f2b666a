# The full job for ten minutes

## Question

Both long runs of [entry 160](160-full-job-on-machines.md) failed: a leader that had lost cores kept leading, and readers that had missed their proxy's cache never returned. With those two
causes addressed, do 120 readers stay current at 150,000 records/s for ten minutes, with TLS, and through faults? Do memory, descriptors and disk stay flat at that rate?
The job needs 18 GB/s and about 60 cores, which one machine does not have. The smallest cluster that has carried it has five servers, four producer machines and 15 reader machines.

## First cluster

24 machines as in entry 160, for 27 minutes. The builds had a trace of each proxy's sources, and entries 210, 211 and 215. In every run, two to six machines waited over two cores for their host,
and not the same ones. With three busy processes and no traffic only one waited as much as one core, so replacing machines would not have helped, and I replaced none.

| Run at 150,000/s | Result |
| --- | --- |
| Defaults, 100 s | **Failed.** One server waited 4.7 cores. All proxies fell behind, the servers sent at their lowest limit for readers, and the log filled |
| The same with the standing delay of entry 212, 40 s | **Failed.** Two servers and three reader machines were starved. The other proxies held for 8 s, until a fourth was late and they waited for it. All were then beyond the replicas' caches, and got about 30 MB/s each |
| `tail-cache-bytes=2GiB`, 45 s | All 15 held. That was luck: entries left the cache after 2 s whatever its size. My timeout ended the run before its result |
| The same for ten minutes | **Failed.** One host lost its readers at second 13, and all were behind by second 140 |
| Caches of 2 GiB for 15 s on the nodes, and of 640 MiB on the proxies | All held for about 140 s, and 13 hosts until I stopped at 300 s. From second 200, three of five servers waited about three cores, and the appends fell to half the rate for 80 s. The starved leader handed over |

Three causes, in the order in which they act:

1. **A proxy dropped records that it was waiting for its readers to take.** When its pool was nearly full the cache shrank, and the pacer only saw readers inside the cache. All eight readers fell out
   together. The pacer now keeps counting them.
2. **A host whose readers are behind needs two streams,** the live one and theirs, and these machines receive about 260 MB/s. The readers got 35 to 110 MB/s and never returned. Not fixed. The
   proxy should take only its own slots of the live stream while no reader uses the rest.
3. **Beyond the replicas' caches, proxies at different offsets share one budget of disk reads,** and each needs a scan of the whole stream for its slots. That state does not end under load. A larger cache
   now also holds its entries longer, which moves that limit from 1.7 to 14 s. Forwarding in blocks would remove it.

My wrong guess was that the limit on background reads had fallen to its minimum, which happens to be 33 MB/s. Each sequence of reads has its own minimum, of twice the append rate.

## Second question

Does the merged code hold for ten minutes on other machines, with the large caches? If not at 150,000/s, at which rate? What do faults and TLS cost there?

## Second cluster

`54d25aa2` without a trace, on 24 new machines, of which I replaced none. The nodes used the root disk, with a capacity of 20 GiB. One run each; times are in ms.

| Rate | Caches | Result | Append p50, p99, slowest | Delivery p50, p99, slowest |
| --- | --- | --- | --- | --- |
| 150,000/s | Large | **Stopped after 90 s.** The leader was about 10 s behind until it handed over at second 53. The appends were current by second 70, but one host's readers were 38 s late and losing | | |
| 100,000/s | Large | Ten minutes without a failed append, but **incomplete:** eight readers did not finish. Two elections | 22, 340, 3,633 | 97, 26,591, 153,879 |
| 60,000/s | Default | **Verified** for ten minutes: 37 million records, 605 flush stalls, no election | 16, 58, 325 | 54, 14,017, 26,526 |

At 60,000/s, three reader machines waited 3.3 to 4.9 cores in the one sample. Readers fell 26 s behind in the fifth to seventh minute, and were current again in the ninth. Descriptors and disk stayed flat.
Resident memory did not: from minute 2 to minute 9 it rose by 125 to 196 MiB on the nodes, and by 34 to 55 MiB on the proxies. The pools keep their peak, which fits the backlog, but I did not confirm that.

With TLS and default caches, 80 s at 60,000/s verified: append p50 20, p99 63, slowest 215; delivery p99 998.

**A run with faults gave no result.** With TLS at 60,000/s, one proxy was paused and another killed, then the leader was paused and its successor killed. The run had printed nothing when its timeout of 155 s ended it, and I
returned the machines before I had read its logs. The cause is unknown. The same faults of leaders verified without proxies and TLS, below.

## Third question

Two of five leaders could not hold 150,000/s with three readers in [entry 165](165-append-latency-between-machines.md). Does every leader hold it now that a starved one hands over? That needs the hosts' real steal:
five servers, four producer machines and one for the readers.

`54d25aa2` with default settings, stalls and three readers, on twelve machines; 25 s measured per leader. All five runs verified at 150,000/s. No leader was starved enough to hand over, so these hosts were easier than those of entry 165. The probe was not run.

| Leader | Cores that it waited | Append p50, p99, slowest | Delivery p99 |
| --- | --- | --- | --- |
| 1 | 0.0 | 11, 64, 117 | 135 |
| 2 | 0.3 | 11, 120, 191 | 194 |
| 3 | 0.8 | 12, 30, 106 | 95 |
| 4 | 1.7 | 21, 181, 292 | 220 |
| 5 | 0.4 | 13, 117, 170 | 151 |

In a sixth run the leader was paused for 3 s, and 9 s after its return the leader was killed. My script killed that one's successor too. The run verified at the full rate, with three nodes for its last 15 s.

- **The pause cost 3,918 ms,** against a target of 750. A successor was elected after about 0.3 s, but it was node 4, which could not carry the load, and handed over 3.2 s later. The choice of a successor ignores its processors.
- The two kills cost 449 ms, and later appends up to 1,065.

The three clusters took about 210 core-hours. The last one stayed idle for 23 minutes, or 26 core-hours, before I returned it.
