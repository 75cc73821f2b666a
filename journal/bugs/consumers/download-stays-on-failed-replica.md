# A snapshot download did not leave a hung or killed replica

**Found by** an independent model-run test of the clients.

**How it showed.** A projection in the rack of a hung disk never started. After a slow sink, one killed replica ended a download. A replaced snapshot was reported as an outage while one node was down.

**Cause.** One timeout covered a chunk and the whole download, and included the time of the sink.

**Fix.** A chunk has 5 s at first, doubled whenever that passes. The download fails only after every replica has had a turn, and with `UNKNOWN_SNAPSHOT` if most say so.

**Test.** `SnapshotTransferTest.downloadLeavesAReplicaThatAnswersOnlyPings` and `downloadReportsAReplacedSnapshotWhileOneReplicaIsUnavailable`.
