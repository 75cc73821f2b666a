# A read replica that stopped during its promotion discarded its intact disk

**Found by** campaign seed 71009361, as a violation of `RecoveryKeepsDurable`.

**How it showed.** A read replica became a learner, and its disk filled. Its next run took the disk for one of a discarded history, and
copied the log again. It had not yet counted toward a quorum, so no committed entry was at risk.

**Cause.** A read replica's witness holds a hash of the table of activations, which is cleared before the table changes. Between the commit of
the replica's rejoin entry and its activation, no witness is written, so another node's rejoin entry left the hash outdated.

**Fix.** The hash is cleared when the replica accepts its proof. The check is unchanged.

**Test.** `ReadReplicaTest.keepsEntriesWhenKilledDuringPromotion`.
