# Warm-up and standby connections

## Problem

A planned transfer at 150,000 appends/s delayed an append by 139 and 177 ms, against a goal of 50. [Entry 28](28-failover-time.md)
blamed cold code and new connections, without a timeline.

The JVM's class loading and deoptimization logs gave the first one, on an overloaded machine: 180 ms passed between the election and
the new leader's first data entry. Nearly every line in them was linkage: lambdas, pattern switches and method handles, which the
JVM generates on first use, on the log's event loop. Loading the classes in advance would have linked none of these.

The second timeline is from a temporary build of `5db5784` with timestamps and a switch for each change. It is in ms
since the start of a run's first transfer. Client rows give the median and the last of 60 producers.

| Step | None of the changes below | All |
| --- | --- | --- |
| The old leader has committed everything and sends `TimeoutNow` | 1 | 1 |
| The successor campaigns | 8 | 6 |
| It is elected, after the votes are flushed | 18 | 9 |
| Clients get `NOT_LEADER` | 17, 19 | 10, 16 |
| Their first append arrives | 40, 87 | 17, 30 |
| The new leader appends its first round | 40 | 16 |
| Their first acknowledgement | 94, 99 | 39, 43 |

## Changes

**Warm-up.** A node runs three temporary nodes on one thread, with a network and a file system in memory: 4,800 records, six terms, a
reader, snapshots and handovers. It takes 1.5 to 2.5 s.

| Option | Why not, or why |
| --- | --- |
| An ahead-of-time cache | Not tried for the server. It needs a training run for each JDK build |
| A temporary cluster on loopback and real files | Not built. It would warm the accept path too, but open unauthenticated ports on a node with TLS, and leave files after a kill |
| In memory, at every start | Built first. On a loaded machine it cost an idle node about 10 CPU seconds and raised its resident memory from 178 to 347 MB |
| **In memory, once a follower receives 10,000 records in a second** | Idle nodes and most tests never run it. A leader does not start it, since the new classes discard some of its compiled code |

The price is that a node below that rate, or with fewer than four processors, is as cold as before.

A rolling restart took under 4 s per node, so it stopped the next node while the last one was warming up. `node wait-ready` now waits
for the warm-up. That was not measured alone.

**Standby connections.** With the warm-up, a first transfer still took about 100 ms, and later ones 25 to 50. The median client needed
40 ms to connect to the new leader. We had assumed that connecting overlaps with the election; it does so only from the second time
on. A client now pings the other voters after every 1,000 acknowledged batches. The count keeps the clients of many quiet logs from
connecting to every node.

**The successor in `NOT_LEADER`.** A client asks only that node, and repeats an unhelpful probe at once instead of after 10 to 25 ms.

## Measured

One 22 s run per row at 150,000/s on a 32-core guest: the slowest append in ms.

| Variant | First transfer | Second | Leader killed | Steal, s |
| --- | --- | --- | --- | --- |
| None of the three | 125 | 112 | 190 | 13, with the next row |
| All | 49 | 38 | 189 | |
| Without the warm-up | 150 | 59 | 189 | 1, with the next row |
| Without standby connections | 105 | 43 | 143 | |
| Without the successor's name and the repeated probe | 45 | 47 | 174 | 1 |

The warm-up and the standby connections are both needed. The third change shows no gain beside them; it stays for clients that are too
quiet for standby connections, where it opens one connection instead of four. No change shows a gain after a kill. The first row is
already faster there than the earlier 247 and 293 ms, for a reason that we did not isolate; every row has the change of
[entry 30](30-relay-after-bursts.md).

The full workloads at `5db5784` gave 42 ms for the transfer, 181 after the kill and 618 after the pause. Two rolling restarts gave 66 ms,
and 129 ms with 37 s of steal. One figure got worse: while a two-node rack caught up, four seconds had appends of 234 to 391 ms, against 93
and 174 before. The last of them came about 4 s after the two warm-ups should have ended, so we suspect the shared disk, but there was no second
run. The client's batches became smaller after these runs; that raises the request rate, and its effect on a transfer was not measured.

## What remains

The votes take 3 to 14 ms to flush. In rolling restarts the time from the start of a transfer to the election reached 32 ms, and 61 ms on
a busy host. The successor opens its links to the other followers only when it campaigns. The node that leads from the start has not
warmed up, and the client's failover path is cold the first time.
