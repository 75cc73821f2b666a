# An evicted projection stopped although a snapshot of its kind covered the floor

**Found by** an independent model-run test of the clients.

**How it showed.** The last upload of `runToEnd()` was below the floor, and the error named a snapshot of the kind `default`.

**Cause.** `validateManifest` did not pass the upload's kind to the search for a snapshot.

**Fix.** It passes the kind. Only a refusal's text changes, so no format is involved.

**Test.** `FullLogTest.uploadBelowTheFloorNamesASnapshotOfItsOwnKind`.
