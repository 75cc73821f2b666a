# Many logs on a disk that falls behind

**Problem.** In [60](60-many-logs-profile.md#what-remains), 500 logs at 150,000 records/s collapsed with hundreds of elections, for an
unknown reason. Offering 240,000/s for 20 s reproduced it: 849 leaders reported a flush of 2 to 3 s and tried to hand over.

Unless stated otherwise, figures are single runs on one 32-core guest, with temporary counters in the storage layer and the huge-page
options [below](#huge-pages). Times are in ms.

## The disk

`fio` with flushed direct writes gave 1,200 MB/s when overwriting 256 KiB blocks, 888 MB/s when appending them, and 311 MB/s when
appending 32 KiB. At 150,000/s the nodes write 1,350 MB/s, so this workload is at the disk's limit even without overload. The append
figures amount to 77 µs per flush and 0.83 µs per KB, so a second copy of about 70 KB costs as much as a flush.

## Causes

**A wrong guess first.** A log kept its write thread for eight batches, which would make the other logs wait 2.2 s for one of 64 threads.
That matched the observed delay, but yielding the thread on a busy disk changed nothing: 942 handovers. The change stays, because it
removes a constant and bounds that wait.

**The write-ahead log fell behind.** The counters showed it writing two or three groups a second, of about 40 MB each. It has one write
in flight, against up to 64 of the replicas that write back. Under overload a log's flush had grown to 207 KB, and was still written twice.

**Leaders gave up on slow disks although all were as slow.** One rule handed over if a flush took 2 s and the others had committed the
entry, even a millisecond earlier. Each attempt stops appends for up to 600 ms. Another made a leader step down after 4.6 s without
progress, after which nobody could be elected, because votes need flushes too.

## Changes

| Change | Test | Before | After |
| --- | --- | --- | --- |
| A flush of 64 KiB or more is not shared | Handovers at 240,000/s | 942 | 2 |
| | p99 at 150,000/s; the first two runs had four event loops and more steal | 226, 293 | 162 |
| Two write-backs at once, and one more per 16 waiting | p99 at 80,000/s; quietest logs | 36; 31 | 30; 25 |
| | p99 at 150,000/s; quietest logs | 162; 185 | 140; 141 |
| Hand over only after lagging the commit point for the whole timeout | Handovers at 150,000/s while `fio` takes most of the disk, default options | 279 | 18 |
| A leader stays while every voter answers and is flushing | Step-downs for lack of progress, in the same runs | 477 | 0 |
| The last two, which were run only together | Warnings of a log without a leader; records/s acknowledged | 3,701; 11,000 | 0; 53,000 |

A blocking limit of three write-backs gave the quietest logs 69 ms, but a log's own flush then waits behind its queued write-back, and the
delivery p99 rose from 118 to 132. Throughput at 240,000/s offered stayed at 200,000 to 230,000/s through all of this. The run with two
handovers ended `incomplete`, because retention cut 5,191 records of a log that the workload does not read.

The storage changes alone are not enough. On another guest, three alternating runs at 150,000/s with default options, before the two
rules changed:

| Commit | Records/s acknowledged | p99 | Elections |
| --- | --- | --- | --- |
| `8431203` | 98,700 / 79,200 / 98,400 | 7,619 / 9,232 / 11,264 | 172 / 213 / 400 |
| `3d193e6` | 148,500 / 110,600 / 105,100 | 2,298 / 9,609 / 10,781 | 6 / 448 / 318 |

We had taken the problem as solved until these runs, and added the competing `fio` to reproduce them.

## Huge pages

`-XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders` stay off. In three alternating pairs at 80,000/s on a third guest, the p99 was
33, 34 and 184 without them and 25, 34 and 27 with them, but it follows the steal (94, 39, 98 s against 19, 64, 15 s), and CPU differed by
only 4%. In `peak`, all four runs with them had a p99.9 of 11 to 13 ms for the generator's own send delay, and the two without had 2.5 and 3.6.
The first touch of a 2 MiB page is the probable cause.

## What remains

At 80,000/s a replica spends about 100 µs of CPU on an entry, and the profile is as flat as in 60. Most entries belong to logs with less
than one record per commit, so no batching reduces their number. The goal needs both a format that writes each byte once and fewer
messages per entry, such as one acknowledgement for all logs of a pair of nodes.
