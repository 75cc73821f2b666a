# The witness records content, not a counter

## Problem

A restarted process should be active at once if its disk is the one that it left. The design study proposed a flush counter,
written both into the flushed data and into a memory-mapped file.

## Why not the counter

- It would make each replica's frames differ, or need a second write per flush.
- Counters of different histories collide. After a rollback and a rejoin the counter passes the same values again, so a
  second old copy can match. A lineage id would have to be added.

## What we do

The witness holds what the replica has promised: term, whether it voted, and the index and term of its durable point.
By Raft's log matching, a disk that contains that entry contains the whole prefix. Before a truncation the witness is
lowered. It also holds a commit point, so that a restarted replica can serve local reads without a majority.

## Wrong guess

We first copied the commit point into the witness after every flush. The Spin model ([06](06-spin-model.md)) showed that
a commit point could then outlive the term that announced it, and an older leader could contradict it after a restart.
The witnessed commit point, state checkpoints and segment deletion now all wait until the current term is durable.
