# The design of the simulator

**Whole nodes, not only the core.** Nodes and clients take time, threads, sockets and disks from interfaces, so the
simulator runs all of them. That paid off: of the 13 bugs in journal/21, only 3, 4, 7, 9 and 13 touched the consensus
package, and none was in elections or the commit rule.

**The true history comes from the wire.** Every committed entry has been sent to a follower, so the checker collects
entries from frames and extends one chain whenever any replica's commit point rises. No hook in production code is
needed, and scripted tests get every invariant for free. A shadow copy of the retention state was rejected: it would
share the code under test. The checks compare the replicas' states with each other and with the rules instead.

**Durability is read from the disks.** At each commit the checker looks for the frame among the flushed bytes of files
with flushed directory entries. That costs 3.6% of the CPU, and found bug 1 with no power loss in the run.

**Violations are thrown between tasks.** Futures and the replica's guard swallow exceptions, so frames are queued and
examined after the task that sent them.

**The first generator was too mild.** After bug 1, 20,000 seeds found nothing more in the product. The other twelve
bugs came with four additions: creating and deleting logs under faults, deleted and truncated files, stalled reads, and
healing only a majority. A profile that concentrates on leader changes did not raise the share of runs with a truncation
(12.0% before, 10.5% after, with shorter runs).

**Cost.** A run takes about 17,000 events and 74 to 77 ms of CPU, warm-up included, on a loaded machine. The profile is
flat: the invariants take 16%, the replicas' turns 26%, and no single method more than 7%, so nothing was optimized.

**A hang was silent.** An endless loop within one task never reaches a simulated timeout, and a campaign simply did not
end. Each seed now has a limit of 120 s of real time, and reports its stack.
