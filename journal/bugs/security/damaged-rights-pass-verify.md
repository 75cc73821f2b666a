# Damaged rights passed `archive verify`, and a restore called them revoked

**Found by** an independent model-run test, on real processes.

**Cause.** An unreadable object under `@access/` counts as a revocation of everything, but nothing reported it, and the
tokens could not be brought back.

**Fix.** `archive verify` reads those objects. A restore names the doubt, and `--confirm-rights` restores what the intact
objects show. Reading the code found three more gaps: `verify` skipped restore points, a `lost+found` was taken for a
log, and a damaged `retired` object of any instance stopped the uploads of a fork.

A damaged retirement of a fork's own source was [fixed later](../archive/damaged-retirement-stops-fork.md).

**Test.** `ArchiveAuditTest`, `AccessRestoreTest.takesDamagedSiteObjectForRevocation`, and
`ArchiveStoreFaultsTest.damagedRetirementOfAnotherInstanceStopsNoFork`.
