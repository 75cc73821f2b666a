# A restore revived revoked rights, and dropped a current token

**Found by** an independent model-run test of the archive.

**How it showed.** After one log had stopped archiving, `cluster restore` brought back a revoked token with `admin` on `*`, or omitted a rotated one.
`log restore` in the same cluster added a copy of each wildcard grant, which survived the revocation of the original.

**Cause.** The restore took the union of the grants of all manifests, and the intersection of their tokens, whatever their ages.

**Fix.** See [entry 270](../../decisions/270-archived-rights.md).

**Test.** `AccessRestoreTest`, `RestoredAccessIT`.
