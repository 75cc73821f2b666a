# Tools accepted ports that a node cannot use

**Found by** an independent model-run test of the operator's tools. `cluster start-node` exited with 0 although the node
then died on an occupied Kafka port, and `create-configs` accepted two nodes of one host whose ports overlap.

**Cause.** Only the native port was checked before a launch, and a node answers on it before it opens its other listeners.
`create-configs` validated each node's file by itself.

**Fix.** `cluster start`, `start-node` and `add-node` check all three addresses. A configuration with two listeners on one
address is refused, and `create-configs` compares the port ranges on each host.

**Tests.** `NodeProbeTest`, `NodeConfigTest.refusesTwoListenersOnOneAddress`, and a step of `distribution/check-install`.
