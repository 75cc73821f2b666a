# Whoever answered at an address was taken for the expected node

Found by independent model-run tests with reused addresses. Clients, and nodes acting as clients, accepted the records and
acknowledgements of another cluster. A voter at a dead voter's address was counted twice by `ok-to-stop`.

**Cause.** Only consensus connections named a cluster and a node, and the cluster only by its configured name.

**Fix.** The answer to the handshake names the cluster, its random UUID and the node. A client holds its requests until then
anyway, so the check costs no round trip. A node without a UUID, after an upgrade or on an empty disk, goes by the name
until the catalog gives it one. The controller keeps a UUID that any member has, so a restore does not split the cluster.

**Cost.** A client must be created again after its cluster was formatted again. Clients of release 0.1.0 check nothing.

**Test.** `ClusterPinTest`, `IdentityTest.recoversEmptiedFounderOfGrownClusterButNotFormattedOne`.
