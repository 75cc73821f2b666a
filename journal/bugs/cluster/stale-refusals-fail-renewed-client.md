# A renewed certificate still failed with UNAUTHENTICATED

Found by an independent model-run test of the clients: after the renewal, the first unreachable node failed a request.

**Cause.** The connection pool remembered each node's refusal until it connected there again, and counted old refusals toward
a majority. **Fix.** Each operation counts only the refusals of its current round over the nodes.

**Test.** `StaleAnswerTest.forgetsRefusalsOfRenewedCertificate`.
