# Readers hung after a restore gave the cluster another UUID

Found by an independent model-run test of restores. A backup of 0.1.0 has no UUID, so the restored cluster drew another.
`read --follow` then printed neither records nor an error.

**Cause.** The client treats a node of another cluster as unreachable, and a follower waits through any outage.

**Fix.** An open reader fails with `HISTORY_DIVERGED` once most of the log's replicas state another UUID.

Considered: drawing the same UUID again. Nothing in a backup of 0.1.0 is both constant and particular to one cluster, so a
client could no longer tell the restored cluster from a newly formatted one. Clients must therefore be created again.

**Test.** `AsyncSubscriptionTest.failsOnlyOnceMostReplicasHaveAnotherClusterUuid`.
