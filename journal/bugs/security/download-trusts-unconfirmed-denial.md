# A snapshot download failed on the denial of one cut-off replica

**Found by** an independent model-run test of the clients. A user who was granted `read` while one node was cut off got `ACCESS_DENIED` from some downloads.

**Cause.** `SnapshotDownload` has its own retries, which lacked the rule for a denial that the metadata log has not confirmed.

**Fix.** It asks the other replicas before it reports such a denial.

**Test.** `SnapshotTransferTest.downloadAsksAnotherReplicaAfterAnUnconfirmedDenial`.
