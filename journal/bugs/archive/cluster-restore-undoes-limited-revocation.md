# `cluster restore` undid a revocation that followed `log restore`

**Found by** an independent model-run test of the archive.

**How it showed.** `log restore orders.eu` limited a grant on `orders.*` to that log, and the operator revoked it.
`cluster restore` then granted `orders.*`, so the user read `orders.eu` again.

**Cause.** Restored grants were compared for equality. The cluster's revocations counted only for rights that a restore had omitted.

**Fix.** Every restore omits, and prints, a grant that overlaps a revoked one, and a revoked token. If the history of 1,024 revocations
is incomplete, the grants of earlier restores that the cluster lacks count as revoked too.

**Cost.** A grant on a prefix is omitted as a whole, so the operator grants it on the other logs by hand.

**Limit.** A right that no restore gave or omitted, and that was granted and revoked by hand over 1,024 revocations ago, is restored.

**Test.** `RestoredAccessIT.omitsGrantsThatOverlapRevocationsButNotRollbacks`. No test covers the incomplete history.
