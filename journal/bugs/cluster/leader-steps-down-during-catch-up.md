# A leader stepped down while its voters caught up

Found by a fault run on five machines, see [99](../../reviews/99-final-check.md). After a power loss of all nodes, the leader stepped
down every 2.5 s, and a log took no append for 31 s.

**Cause.** The quorum check counted only active replicas. Voters of a unanimous election become active once they hold
its first entry, which comes after their backlog.

**Fix.** The check also counts the runs that this election named, while they answer. Other recovering followers still do
not count: they need a commit, and the leader must make way for an election by all voters.

**Cost.** None measured.

**Test.** `ReachableMajorityTest.keepsUnanimouslyElectedLeaderWhileItsVotersCatchUp`.
