# A killed node without replicas was ready

**Found by** reading the code, and reproduced on real processes.

**How it showed.** `node wait-ready` succeeded right after SIGKILL.

**Cause.** It asked only the node's replicas, and the controller lists a node as up for some seconds more.

**Fix.** The node must also answer a ping.

**Test.** `WarmUpReadinessTest` covers a node that cannot be pinged. The killed node was checked on real processes only.
