# Checking sleeping logs, shared flushes and moves

The history checker knew one busy log on five fixed nodes. That log never slept, never used the write-ahead log and never
moved, so no run on real processes said anything about those features.

## Two bugs, found by reading

Both lose entries that a replica has reported as durable. Replay of the write-ahead log takes a log's entries of the
current epoch in file order, and stops at the first that does not continue the log. So a stale entry in front is as bad as
a missing one.

| Cause | Sequence | Fix |
| --- | --- | --- |
| Only a truncation began a new epoch | A deposed leader holds an uncommitted tail, and installs a checkpoint whose index lies within it. It flushes new entries through the write-ahead log and restarts. The replaced entries come first and end the replay | An install begins a new epoch too |
| A new epoch was the old one plus 1 | An unreadable `wal-epoch` file reads as 0, and the next truncation reuses a number whose truncated entries are still in the files | Every new epoch is above all that the files hold |

In the tests that now keep them, recovery returned 1 of 5 flushed entries before the fix. The simulator had missed both.
`CommitIsDurable` looks for an entry's bytes in the files, and they were there.

## What the fault run gained

| Option | Why this way |
| --- | --- |
| `--logs N` | One history per log, on one clock, so the checks did not change. A quiet log pauses all its workers, since one checkpoint or query a second would keep it awake; its probes sometimes go on, to ask sleeping replicas |
| `--nodes N` | A change begins just before each fault and is not awaited. As a fault kind of its own, it would have ended before the next fault. A declared outage takes all nodes but two, which holds wherever the voters are |
| `--set`, `--tls` | `shared-flush=auto` needs four flushes in progress, so runs that test the write-ahead log use `always` |

Two allowances were added. In a cluster with spare nodes, a read pinned to a node that the log has left may be refused.
Damage in the write-ahead log's files stops counting against the limit of two faulty nodes once the node is active again,
because nothing rewrites those bytes; otherwise such a node would block further disk faults.

To see that the run can fail, replay was made to restore nothing. Power losses of all nodes then gave 62 violations of
`DURABILITY` in the first log.

## Runs on one machine

All with `--power-loss` on loop devices, on a shared 32-core machine with a load average of up to 130. Faults include
requests for membership changes.

| Commit | Nodes | Logs | Settings | Faults | Acknowledged | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `5e99f0d` on top of `bc6b258` | 5 | 4 | `shared-flush=always`, `rack-relay=always` | 33 | 164,126 | passed |
| the same | 7 | 2 | `shared-flush=always` | 61 | 108,472 | passed |
| `93a3aab` | 8 | 4 | Both, TLS, repair after 3 s, two decommissionings | 129 | 223,198 | passed |
| `93a3aab` | 5 | 6 | Defaults | 57 | 1,077,043 | passed |
| `93a3aab` | 6 | 4 | `shared-flush=always`, a 2 MiB ring, mostly power loss and partitions | 164 | 518,206 | passed |
| `e130b2a` | 8 | 2 | Both, repair after 3 s, two decommissionings | 140 | 140,254 | passed |

## A run on separate machines

Five machines of 4 cores, installed from the archive of `587b991` with TLS by the steps of `docs/guide/operations.md`. They have
no systemd, so the unit's command was started by hand as the user `tidemark`, and `/var/lib/tidemark` was a symbolic link
to the data disk. The nodes had `shared-flush=always` and `rack-relay=always`. A sixth machine ran
`record --duration 215s --logs 4 --rate 3000`.

The faults were five power losses of all nodes, four of one node, four partitions, two pauses, two emptied disks and two old
ones. One power loss of all nodes came during a partition, and one was followed by an emptied and an old disk together.
After two of them the witnesses were left in place. All 60 replicas then matched their witness, so no node had lost an entry
that it had reported as durable.

No history violated a promise about its 871,272 acknowledged appends. One of the two quiet logs failed
`SUFFICIENT_EVIDENCE`: it submitted no append within any of the six declared outages, so it says nothing about
`MAJORITY_REQUIRED` for appends. The other three logs submitted 13,750. After a pause a producer first opens a session, which
fails during an outage. The run was not repeated. A quiet producer should first append on its previous session; that would also
wake a sleeping log by an append, where a command or a read wakes it now.
