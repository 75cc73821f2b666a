# A wrong clock won a tie, and stayed in the log

**Found by** an independent model-run test with shifted clocks.

**How it showed.** One of three nodes was a year ahead and led, and another was down for 35 s. The log kept the future time, and
`read --from-time` returned offsets 3 to 15 instead of 14 and 15.

**Cause.** Samples expire after 30 s. With one peer left there was no majority, and the leader returned to the clock that it had just
found wrong. Two of four running nodes did the same.

**Fix.** A node remembers, on its monotonic clock, the time that last had a majority, and counts it as one more vote where a tie is
possible. Peers send theirs, so a node that starts into a tie has one too. A node that hears nobody keeps its correction until its own
clock steps. Taking the earlier time in a tie was rejected: one follower that is behind would make reads by time omit records.
So was keeping all old samples, which would set the clock back after a host's suspension.

**Still open.** If most running nodes are ahead, or half of them and none has seen a majority, nothing shows which clocks are right.
Letting entry times decrease afterwards would break the bisection of the index.

**Cost.** 8 bytes per node heartbeat.

**Test.** `ClusterClockTest`, `WrongClockTest.datesEntriesByTheLastMajorityWhenTwoOfFourRunningNodesAreAhead`.
