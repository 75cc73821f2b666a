# A node that missed a deletion under 0.1.0 kept the replica after its upgrade

Found by an independent model-run test of the upgrade. The node never became ready.

**Cause.** A replica is deleted only on proof, and a catalog snapshot of 0.1.0 lists no deletions.

**Fix.** In 0.1.0 a log's id was the version of the record that created it, and only a deletion removed a log. Loading such a snapshot
therefore records each of the last 16,384 versions that it does not list as a deleted id. Keeping only a version limit was rejected:
a log that is unlisted later, without a deletion, would have fallen under it.

**Test.** `CatalogDeletionTest`.
