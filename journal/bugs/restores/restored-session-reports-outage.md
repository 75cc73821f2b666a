# A session reported `NO_QUORUM` after a restore

**Found by** an independent model-run test of the core.

**How it showed.** A session that outlived a restore of all nodes waited for its timeout, and then reported an outage of a healthy cluster.

**Cause.** The log lacked its opening or its last batches. A deposed leader can lack them too, so the refusal was one that clients retry.

**Fix.** The client marks a batch whose predecessors are all acknowledged. A leader that lacks those, or the session's opening, confirms its
leadership by a read barrier and then answers `SESSION_EXPIRED`.

**Cost.** 1 byte per append request.

**Test.** `RestoredSessionTest`.
