# An empty node of a cluster's copy reached the original

**Found by** a model-run review of rehearsed restores, and reproduced in the simulator.

**Cause.** A copied node recognizes the original's addresses by its stored catalog. An empty node has none, and dialed the
addresses of the nodes that were not copied. It also gave them to clients.

**Fix.** A node's description lists the addresses that it ignores, and an empty node takes them over from its seed. An
empty founder uses no listed address until it has asked up to eight peers. At first it did so only if it was listed at
another address, which missed a disk replacement within the copy; an independent model-run test found that.

**Cost.** A founder with an empty disk learns the addresses of joined nodes up to about a second later.

**Test.** `ClusterCopyTest.emptyNodeOfCopySendsNothingToOriginal`.
