# The main job at full size, before the block cache

Release 0.4.0 (`0ce69b29`) cannot hold the main job. This entry shows where its time goes, and that the design is the
limit and not the machines. The runs were made by an earlier model-run test; this entry restates them.

## Method

24 virtual machines with 8 cores each and a round trip of about 3 ms, whose tunnels use their own cores: five servers, four
machines with 60 producers, and 15 with a proxy and eight readers. `workloads/full-job.json` ran for 150 s with default
settings. Every figure is from **one run**, and no machine was replaced.

The limits come from two probes on the same machines. One copies an append stream to five stalling disks. The other
brings 156 MB/s to 15 hosts in blocks of 1 MiB, each host taking each block once from any peer, and has eight local
readers checksum it. That probe parses no records, which costs the product's readers about 0.6 cores per 75 MB/s.

## Time against the limit

| | Release 0.4.0 | Limit |
| --- | --- | --- |
| All readers finished | **Never.** Their checkpoints held the floor, and appends got `DISK_FULL` after about 140 s | 150.1 s |
| Half of the reader hosts; 90%; the last | 470; 600; 710 s, extrapolated from 50; 39; 33 MB/s | 156 MB/s each |
| An append, sampled in every tenth second from second 30: p50; p99 | 17 to 30; 29 to 257 ms | 5.6; 12 to 25 ms |

## What the machines did, from second 30 on

| Role | Cores: product | Kernel and tunnels | Idle, of 8 | Network in; out (MB/s) | Disk read; written (MB/s) |
| --- | --- | --- | --- | --- | --- |
| Leader | 1.5 | 1.9 | 4.3 | 156; 334 | 261; 162 |
| Followers | 1.0 to 1.4 | 1.3 to 1.6 | 3.4 to 5.4 | 157; 132 to 343 | 364 to 698; 157 |
| Producer hosts | 0.7 to 0.9 | 0.2 | 6.8 | 0; 39 | |
| Reader hosts | 0.6 to 1.6 | 0.5 to 1.2 | **4.3 to 6.9** | 74 to 159; 0 to 108 | |

No thread ran for more than 63% of the time. **The machines waited:** the readers for the replicas, and the replicas for
their disks, from which they read 2.6 GB/s to send 0.8 GB/s. Eight hosts received a whole stream's worth of bytes, and
still gave their readers a third of it at most, because they fetched the same records repeatedly. The last host was last
for the same reason as the others; it received 96 MB/s and forwarded nothing.

## The collapse

| Seconds | MB/s per reader: slowest, median and fastest host | The replicas' disk reads (MB/s) |
| --- | --- | --- |
| 8 to 12, after the step to 150,000/s | 63, 158, 166 | 274 |
| 12 to 16 | 43, 90, 101 | 1,199 |
| 16 to 20 | 26, 65, 101 | 2,447 |
| 100 to 120 | 28, 48, 69 | 2,148 |

A proxy kept 0.6 s of the stream. Whatever fell out of that window cost the replicas another copy, which delayed the next
host. One reader host and one server lost 2.5 and 3.5 cores to their hypervisors during the step, which may have been the
trigger, but cannot explain why no host returned. Pauses of 30 s at a tenth of the rate, in network namespaces on one
machine, gave the same state in six of six runs.

## What the block probe held

| Run | Result |
| --- | --- |
| 35 s; readers on loopback sockets | Delay p50 32 to 71 ms and **p99 91 to 173 ms**; 1.4 to 1.8 cores per host; the replicas sent 1.0 copies |
| 35 s; readers map the cache | 1.3 to 1.7 cores, so shared memory gains nothing |
| 600 s; a cache of 4 GiB | Every reader got every block. Each host received 1.00 copies, and the replicas sent 1.2 |
| One host paused for 15 s | Current 11 s after it resumed. Hosts that were not paused stayed within 350 ms |
| All hosts paused for 5 s | Current after 7 to 16 s |

The delays include clock differences of some tens of ms. The probe also showed two mistakes to avoid:

- Repeating a request once one that was 60 ms younger had been answered gave a host with a full link up to 1.3 copies.
  Adding twice the mean response time removed them.
- While all hosts caught up, appends waited for up to 4.1 s. The probe gave them no priority, which is the likely cause.

Kafka 4.4, without fsync and with 120 readers on these machines, kept up at 20,000 records/s and fell behind at 30,000.

## Conclusion

The coordination must change: a host receives each byte once, and no reader waits for another.
[The blocks](../decisions/401-blocks.md) are the unit of that.
