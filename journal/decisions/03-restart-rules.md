# Restarting on an old disk

This entry records a design study made before the first commit. The figures come from a throwaway simulator that is not in this repository.
[06-spin-model.md](06-spin-model.md) has the later, reproducible check.

## Problem

Raft assumes that a disk returns what was flushed to it. A disk restored from a backup has valid checksums, yet it lacks entries that the replica
acknowledged and votes that it granted.

## First design, and why it was wrong

A restarted replica waited for a committed rejoin entry before it counted in a quorum. When too few voters were active to commit that entry, a "cold start"
applied: after a grace period the replica voted unless something showed a loss, namely a peer's record of its boot count and durable point, or a changed
inode and birth time. We assumed that absence of evidence was sufficient. Three executions refute it:

1. Entry x commits on A, B and C. A partition isolates A and B, the only holders of evidence. C is restored in place, which preserves inode and birth time,
   and votes for D, which lacks x.
2. A votes for B in term 2 and is rolled back. C and E restart. No log differs, so nothing shows the forgotten vote, and term 2 elects a second leader.
3. A correct suffix truncation lowers a durable point and looks like a loss. With five intact disks, the rule excluded the replica with the best log.

## Options

The simulator ran five voters with message loss, reordering, partitions, crashes, rollbacks, emptied disks and ReadIndex.

| Rules | Simultaneously faulty disks | Runs | Runs with data loss |
| --- | --- | --- | --- |
| Plain Raft | 0 | 1,000,000 | 0 |
| Plain Raft | 1 | 1,000,000 | 9,509 |
| Rejoin barrier with cold start | 1 | 1,000,000 | 367 |
| Rejoin barrier with unanimous election | 2 | 7,000,000 | 0 |
| The same with a witness (chosen) | 2 | 7,000,000 | 0 |
| The same with four votes as the fallback quorum | 1 | 5,000,000 | 0 |
| The same with four votes as the fallback quorum | 2 | 1,000,000 | 356 |
| Chosen rules, beyond their limit | 3 | 1,000,000 | 195 |

The witness, a record outside the data directory that is valid for one host boot, adds availability. With exactly three intact nodes running, 71% of runs made
no progress without it; with it, 0 of 429,622.

The vote rule has three clauses: a vote is never repeated, a request reaches only the process that ran when the campaign began, and a reply counts only for
the process that asked. Removing any one of them lost data. Random search found neither execution 2 nor the need for the second clause; scripted runs did.

## Decision

A restarted replica counts only after proof: a matching witness, a committed rejoin entry, or a unanimous election. Without proof the log waits, because
"C is intact and A and B are dead" looks exactly like execution 1 to the remaining nodes. An operator can override the wait with an audited command.

The study did not cover membership changes, snapshots, retention, sessions, corruption, pre-vote or asynchronous follower flushes, and its witness was an
oracle that always knew whether a disk was intact.
