# An empty node of a cluster's copy reached the original

**Found by** a model-run review of rehearsed restores, and reproduced in the simulator.

**Cause.** A copied node recognizes the original's addresses by its stored catalog. An empty node has none, and dialed the
addresses of the nodes that were not copied. It also gave them to clients.

**Fix.** A node's description lists the addresses that it ignores, and an empty node takes them over from its seed. An
empty founder that is listed at another address uses no listed address until a peer has answered.

**Cost.** A founder that moves to a new address with an empty disk learns the other members about half a second later.

**Test.** `ClusterCopyTest.emptyNodeOfCopySendsNothingToOriginal`.
