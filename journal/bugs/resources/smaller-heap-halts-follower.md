# A follower with a smaller heap can run out of memory

**Found by** reading. It is open.

**Cause.** Only leaders enforce the [budget for state](../../decisions/255-state-budget.md), each by its own heap.

**Failed attempts.**

- `f1737630` stopped a follower's replica that took twice its node's budget, or exceeded its share while all took 3.5 times the budget. An independent model-run test then stopped followers with the leader's heap,
  and partitions lost their majority for good. That is worse than the exit of one small node.
- `efdeb844` stopped it only if the leader reported a budget over 1.5 times its own. By reading, a rolling restart with larger heaps would then stop both remaining followers, so both attempts are undone.
- Letting the follower restrict its leader was rejected, since one small read replica would expire the sessions of a healthy log.

**Next.** The leader, which knows whether a majority remains, should choose the follower that stops.

**A related fix.** In that test, admitted named sessions had grown to 2.8 times their size, by their runs of numbers. A name now counts 1,200 bytes instead of 700 from the start, so it grows by at most 1.65 times.
A node thus admits 42% fewer unused names.

**Test.** `StateSizeTest.expectedToFailKeepsAFollowerWithASmallerHeapWithinItsBudget`. `stopsNoFollowerThatHasTheHeapOfItsLeader` guards against the first attempt.
