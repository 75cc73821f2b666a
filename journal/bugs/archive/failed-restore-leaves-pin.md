# A failed restore stopped all deletions

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** After a refused restore, a retired instance kept its expired objects. By reading, a killed restore
pinned everything, and an interrupted one lost its grants.

**Cause.** Nothing removed a pin, and the grants followed the creation, which cannot be repeated.

**Fix.** A refusal removes the pins and the grants, which now come first. A sweep deletes a temporary pin after 10
minutes, and the restore checks that its own has lasted. Retiring an instance releases the pins that only it needed.

**Cost.** A restore that is killed between its final pin and the creation leaves that pin. Nothing can tell it from a
log that has yet to upload, so `archive retire` only lists it.

**Test.** `ArchiveRestoreTest.temporaryPinOfAKilledRestoreExpires`, and
`ArchiveIT.partitionedLogIsRestoredWithItsGrantsAndDecisionPages`.
