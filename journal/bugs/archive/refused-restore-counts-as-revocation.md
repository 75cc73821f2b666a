# A refused `log restore` counted as a revocation

**Found by** an independent model-run test of the archive. It was a regression of [this fix](confirmation-repeats-revoked-grant.md).

**How it showed.** After a `log restore --confirm-rights` that was refused for lack of space, `cluster restore --confirm-rights` omitted a valid grant as revoked.

**Cause.** The refused command removes the grants that it has added, and the cluster records that like any revocation.

**Fix.** `AccessList` states the offset of each revoked grant. The command records its rollbacks in the archive by grant and offset, and restores
ignore exactly those. It adds the grants only after it has written its pins, so an unwritable archive causes no rollback.

**Later.** [`RollBackGrant`](refused-restore-omits-grants.md) has replaced those records.

**Test.** `RestoredAccessIT.omitsGrantsThatOverlapRevocationsButNotRollbacks`.
