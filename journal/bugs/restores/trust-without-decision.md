# A trusted replica could leave no decision

Found by a review of the restart rules. A trusted replica voted and died before its decision committed. The log went on
without a record of the trust.

**Cause.** Only the trusted replica sent the decision, as a client, after the election.

**Fix.** Its messages carry the decision, and a leader appends that right after its first entry, or before it counts the
first report (`ActivationEntries`).

**Cost.** None measured.

**Test.** `LostMajorityTest.recordsTrustOfReplicaThatCannotSendItsDecision`.
