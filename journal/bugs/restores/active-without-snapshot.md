# A voter was ready without the stored snapshots

Found by an independent model-run test of disk replacement. After a unanimous election, `wait-ready` and `ok-to-stop`
passed for emptied voters that had no snapshot yet. Replacing the next disk lost the snapshot that justified a cut.

**Cause.** Only a rejoin entry waited for the snapshots. The other proofs cannot: the replica must count toward the
commit that tells it of them.

**Fix.** `SnapshotRecovery` keeps such a replica not ready, and shown as recovering, until it has applied the first
commit point of a leader and holds every snapshot. It counts toward quorums as before.

**Cost.** A restarted node is ready slightly later. If no peer has a snapshot, its replicas stay not ready until that is
replaced or `trust-disks` ends the wait.

**Test.** `RestartTest.reportsReplicaAsRecoveringUntilItHoldsSnapshotsAfterUnanimousElection`.
