# How the client finds a leader, and what it may call absent

## Problem

A failed append must say whether the record is definitely absent. A write that is answered `NOT_LEADER`, or not at all,
may have been stored. At the same time appends should resume within 250 ms of a killed leader and 750 ms of a paused one,
and a leader whose disk stalls for 300 ms must not be sent everything twice.

## Options

Only the chosen option was built, so the others have reasons and no numbers.

| Option | Why not, or why |
| --- | --- |
| Send the write to a guess and follow `NOT_LEADER` hints | Every wrong guess makes the outcome unknown, so a cluster without a majority would never give `NO_QUORUM` |
| Resend after a request timeout | A timeout short enough for 750 ms fires during disk stalls and under load |
| **Ask with `DescribeReplica`; send only to a reported leader** | Costs one round trip per log and failover. A slow leader is left only for a higher term |

Two details serve the same end. Requests are held until the connection is established, so a refused connection proves
that nothing was sent. After a leader is lost, followers still name it for a while, so at the same term only its own
report is believed.

Readers and snapshot chunks use a second connection per node, so that an acknowledgement does not wait behind 8 MiB of
records. That was decided by reasoning and not measured.

## Measured

Five node processes on loopback, one session appending 1,000-byte records with a 0.5 ms pause between them, eight
following readers. The 32-core machine was shared, at a load average of about 70, and Netty's leak detection was set to
paranoid; it reported nothing. Each figure is the worst latency of any record in one of five trials, in ms.

| Fault | Append to acknowledgement | Append to the slowest reader |
| --- | --- | --- |
| None | 17, 14, 15, 12, 15 | 19, 23, 17, 14, 17 |
| Leader killed | 139, 152, 144, 128, 173 | 144, 156, 147, 132, 176 |
| Leader paused | 466, 424, 377, 350, 384 | 472, 778, 381, 796, 389 |
| Follower paused | 21, 22, 18, 34, 23 | 27, 24, 25, 833, 792 |

The reader figures near 800 ms fit the 750 ms of silence after which a reader leaves a paused replica. A reader that
stays on a follower which is later elected is not moved, so it can be on the paused leader.

## Mistakes

- The session object was built in a `thenApply` added after the request was submitted. If the answer won the race, that
  ran on the caller's thread and touched the event loop's state. Found by rereading; the stage is now added first.
- `flush()` returned the last record's failure. That record is often unsent and so absent, which hid an unknown outcome
  before it. It now returns the first failure.
- The read window could be 1 GiB while a replica keeps at most 64 MiB of credit, which would have stalled the reader.
  Found by reading the server.
- Checkpoints carried no token because repeating one is harmless. That holds only with an epoch: a late duplicate of an
  operator's checkpoint would undo a rewind.
- With three of five nodes killed, `createLog` gave `OUTCOME_UNKNOWN`, since an attempt was always in flight at the
  timeout. It now resolves the name first, which needs the same majority and has no effect. A reader pinned to a dead
  node gave `NO_QUORUM`; it now gives `UNREACHABLE`.
