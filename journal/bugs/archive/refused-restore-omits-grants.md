# A refused restore makes one from another URI omit valid grants

**Found by** an independent model-run test of `022775fb`, of which it is a regression.

**Cause.** A refused `log restore` removes the grants that it has added. Only a record under its own URI told that rollback from a revocation, so a restore from another URI took it for one.

**Fix.** The rollback is a change of its own, `RollBackGrant`, which the cluster's history of revocations omits. The records in the archive are deleted.

**Test.** The script `refused-restore-from-other-uri-omits-grants`.
