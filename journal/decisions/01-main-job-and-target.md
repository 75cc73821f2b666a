# Main job and target

This entry records a design study made before the first commit. Its figures are arithmetic on the requirements, not measurements of Tidemark.

## Problem

The requirements give 150,000 appends/s of about 1 KB, five replicas, 4 TB disks and 120 readers. They do not say how many logs share that load or which
number to optimize.

They only add up if one log takes the whole peak: 150 MB/s fills a 4 TB disk in 7.4 h, and a reader that is 6 h behind retains 3.24 TB, which matches the
stated "about 3 TB". We therefore design for one ordered log at full rate.

## Options

| Candidate metric | Assessment |
| --- | --- |
| Peak throughput | Kept as a write-path goal only. At 600,000 appends/s the disk is full after 1.85 h, so nobody can operate at that rate |
| Node count | Secondary. Large published Kafka fleets average 40 to 110 brokers per cluster; hundreds of unevenly loaded logs on one node are the likelier limit |
| Append p99 while flushes stall (chosen) | Every producing service blocks on the acknowledgement, and 300 ms stalls are a stated failure |

## What the first definition got wrong

A review of the study kept the metric and found two ways to score well without serving the user:

- It did not fix the stall schedule. A 300 ms blocking stall every 30 s delays exactly 1% of appends, so a slightly longer interval hides it from p99.
  Every result must state its schedule.
- It did not bound delivery latency, so a server that starves readers would improve its score. A result counts only while readers keep up.

## Decision

Optimize p99 from intended send time to durable acknowledgement at 150,000 appends/s, under a stated stall schedule, with readers and retention running.
