# HTTP reported a stored record as definitely absent

**Found by** an independent model-run test of the clients.

**How it showed.** A producer stored number 1 through one node, and repeated it through another during an outage. The answer was
`NO_QUORUM` with `definitely_absent: true`.

**Cause.** The second node reused a pooled session. The first node's request had fenced it, which only a leader could have told it.

**Fix.** A numbered request that stores nothing through a reused session is answered with `OUTCOME_UNKNOWN`.

**Test.** The script that showed it, which needs a lost majority.
