# A revoked token created an admin token

Found by an independent model-run test of security. It worked through a node that was stopped during the revocation, and
through a node that outlived a restore of the others.

**Cause.** Rights were checked only against the node's stored copy, before it read the metadata log. The stored copy also
skipped every record below its own offset, although after a restore those offsets hold other records.

**Fix.** A change that needs `admin` first reads the metadata log and is checked afterwards. If that read fails, changes to
the catalog are refused, while trims, evictions and updates follow the copy, because logs must work without the metadata log.
In format 2, a record that changes rights also names its sender, and is ignored if a revocation precedes it.
After a start, nothing is allowed until the first read has ended. The rights are rebuilt from the catalog's own
history, and replace the stored copy once the node has caught up.

**Cost.** One barrier on the metadata log per administrative change under TLS, and up to a second while it has no majority.
A node that restarts without that majority serves users 2 s later.

**Test.** `StaleRightsTest`.
