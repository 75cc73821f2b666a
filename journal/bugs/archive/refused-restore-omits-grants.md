# A refused restore makes one from another URI omit valid grants

**Open. Found by** an independent model-run test of `022775fb`, of which it is a regression.

**Cause.** A refused `log restore` removes the grants that it has added. Only a record under its own URI tells that rollback from a revocation, so a restore from another URI takes it for one.

**Not attempted.** The cluster's own history should mark rollbacks. The fix that caused it stays, since the old bug gave a revoked user its right back, and this one only omits a grant and prints it.

**Test.** The script `refused-restore-from-other-uri-omits-grants`.
