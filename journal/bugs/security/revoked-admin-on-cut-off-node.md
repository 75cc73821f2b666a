# A revoked admin trimmed on nodes that were cut off from the metadata log

**Found by** an independent model-run test of the rights.

**How it showed.** 20 s after an acknowledged revocation, the user changed settings, evicted a protected consumer and deleted its records.

**Cause.** Without the metadata log's majority, only changes of the catalog were refused. All others followed the node's stored rights.

**Fix.** `NodeSecurity.authorizeChange` answers `REPLICA_UNAVAILABLE` to every change that depends on a revocable right `admin`: a grant, or any token.

**Cost.** While the metadata log is unreachable, only `admin-users` with a certificate can trim, evict, change settings, delete sessions,
transfer a leadership or trust disks. Appends, reads, checkpoints and automatic cuts are unaffected.

**Test.** `StaleRightsTest.refusesChangeOfRevocableAdminWithoutMajority`, which replaces a test of the old behavior.
