# A leader with slow links kept leading

**Found by** an independent model-run check of the promises with 250 ms of delay on the leader's output.

**Cause.** Its heartbeats were late but regular, so no follower missed them.

**Fix.** After a slow commit, a follower compares pings of the leader with those of the other voters, and asks for the leadership if a
majority would be much faster (`SlowLeaderService`). The leader refuses a balancing transfer to a voter that answers that late. Letting a
leader resign on its own measurement was rejected: it cannot tell its own links from a slow network or an overload.

On five real nodes the median append took 263 ms, and 10 ms after the handover, about 10 s later.

**Cost.** While commits are slow, up to two pings per second for each peer and event loop. A log that saturates its leader's link can
cause a few needless handovers, at growing intervals.

[One leadership policy](../../decisions/125-one-leadership-policy.md) has since replaced this fix, and also covers little bandwidth and
delays above 600 ms.

**Still open.**

- A Kafka client that cannot reach the leader only repeats its Metadata request. So do tools that poll, which must not move leaders.

**Test.** `ReachableMajorityTest.replacesLeaderWhoseOutputIsDelayedAndDoesNotBalanceBackToIt`, which delays all of the node's output where the
former test delayed only consensus messages, and `keepsLeaderWhenAllLinksAreSlow`.
