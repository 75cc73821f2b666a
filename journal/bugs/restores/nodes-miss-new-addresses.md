# Nodes at new addresses never found each other

Found by independent model-run tests of operations. Three voters of the metadata log that returned at new addresses stayed
without a leader, and the emptied only founder of a grown cluster never found its peers.

**Cause.** Addresses came only from the catalog, which needed those very nodes.

**Fix.** A connecting peer states its address, and a node without a current catalog also takes the addresses that others know.
It uses one only if that node answers there and not at its known address, so a second process with the same id displaces nobody.

**Test.** `IdentityTest.findsMajorityOfVotersAtNewAddresses` and `recoversEmptiedFounderOfGrownClusterButNotFormattedOne`.
