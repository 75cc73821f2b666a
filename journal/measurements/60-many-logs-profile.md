# Many logs: the profile, coalescing and what remains

**Problem.** After [58](../decisions/58-shared-flush.md), 500 logs at 60,000 records/s took 20 cores, and 150,000/s collapsed. The goal is a p99
of about 22 ms at 150,000/s. It is still missed.

## The profile

async-profiler and `perf stat` ran on a machine with other load, where timings vary twofold, so this section gives shares and counts.

- The profile is flat. A replica's `drain` is 27 to 34% of a node, reading and handling messages about 16%, socket writes 7 to 13%,
  and the write threads 13 to 21%. No Java method has more than 3% by itself.
- A `drain` took 6 to 15 µs although it does little. We attribute that to cache misses, since a log is visited only every few
  milliseconds: a dependent load from 256 MiB took 477 ns on that machine, and 308 ns with huge pages. It has no hardware counters.
- So the cost follows the number of visits to a replica, and the remedy is fewer entries and fewer messages per entry.
- Once appends waited for 200 ms, each client probed four replicas of each of its logs. With 60 clients and 500 logs, that
  adds requests exactly when the nodes are overloaded.
- Entries stayed on the heap for seconds, in the tail cache and until their write-back. Young collections took 23 to 63 ms at 60,000/s.

## Changes

They were measured together; the gain of each by itself is unknown, except where a count shows it.

| Change | Reason |
| --- | --- |
| A busy loop starts at most one iteration per millisecond | It parks outside `epoll_wait`, so no socket or task wakes it, and one write carries the messages of many logs |
| One round in flight per log | Entries then grow when commits slow down |
| No commit notice for a follower without readers | Up to four of an entry's twelve messages |
| Half the heartbeats, twice the election timeout | 500 logs sent 80,000 heartbeats and replies a second |
| No probes for 2 s while the leader's node acknowledges other appends | See above |
| The witness is written only when it changes; the cache's age and a blocked leader are checked less often | Together about 10% of the samples |
| Entries that await their write-back are copied into chunks, and entries that nobody reads leave the cache at once | The old generation fell from about 110 to 40 MiB |

The first four and the early eviction apply only while an event loop coalesces. A log counts for at most 100 entries/s toward that, so
one hot log never starts it.

## Results

One run each on 32-core guests, 28 to 36 s long, of which the last 9 to 12 s were measured. All verified their records. "Steal" is for the whole
run, in seconds. The first three rows had `-XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders` and
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, and shared one guest; the second and third also gave the benchmark a young generation of 2 GiB.

| Records/s | Variant | p50 | p99 | Server cores | Disk MB/s | Entries/s per node | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 150,000 | Huge pages | 35 | 102 | 14.6 | 1,431 | 22,700 | 137 |
| 150,000 | and 4 event loops, with the profiler attached | 26 | 65 | 13.5 | 1,438 | 27,400 | 27 |
| 150,000 | and instead hot from 1/128 of the bytes, 12 client loops | 41 | 116 | 15.4 | 1,274 | 21,500 | 88 |
| 150,000 | `6ab5d4d`, defaults: **collapsed** to 92,000/s | 1,139 | 10,109 | 14.3 | 965 | | 70 |
| 150,000 | `6ab5d4d`, defaults, on tmpfs | 13.2 | 42 | 21.0 | | | 7 |
| 60,000 | `6ab5d4d`, defaults | 7.6 | 25 | 15.4 | 661 | | 2 |
| 60,000 | `9fabed7`, before the changes | 8.6 | 97 | 21.2 | 670 | | 1 |
| `peak` | `6ab5d4d` | 2.3 | 9.7 | 5.7 | 813 | | 3 for both |
| `peak` | `9fabed7` | 2.5 | 6.9 | 5.0 | 808 | | |

- At 150,000/s a record now costs about 1.5 consensus messages and 2.5 drains, and an entry 9.6 messages, heartbeats included.
- Young collections at 60,000/s fell from 23 to 63 ms to 7 to 12 ms.
- In the runs that held the rate, the terms grew by 4 to 9, and as many leader transfers were started. That fits the leader balancer.
- The `peak` pair does not show that one log is as fast as before. Coalescing is inactive there. The newer commit has other changes too,
  ran directly after the collapsed run had deleted its files, and had a p99 of 5 ms in its last two seconds.

## What remains

- **The disk.** About 70% of the bytes are still written twice, which makes 1,430 MB/s: all that the slower guests deliver. Ten cores
  were idle in those runs, and tmpfs more than halved the p99. Only a format that writes each byte once removes this.
- **Overload is not graceful yet.** The run with defaults held the rate for 14 s, with a p99 per second of 69 to 168 ms, and then
  collapsed with 179 leader transfers and 492 new terms. Its cause was not isolated. A guess is a slow phase of the disk, in which
  `leader-stall-timeout` hands over logs although every node is equally slow; [61](61-many-logs-under-overload.md) follows it up.
- **CPU and collections.** Even on tmpfs the p99 is twice the goal. Pauses of the nodes take 9 to 25 ms there, and those of the
  benchmark, which delay every record, 13 to 17 ms.

## Wrong guesses

- We expected system calls to dominate. With paced loops, user time is still 56 to 72% of the loops' time.
- Letting more logs flush their own segments saved 11% of the bytes, but added a third more writes and lowered no latency.
- Huge pages were not made the default: no pair of runs on one guest isolates their effect.
- The first version let a leader go to sleep before a heartbeat had carried its last commit to the followers without readers. A mutant
  now holds that defect.
