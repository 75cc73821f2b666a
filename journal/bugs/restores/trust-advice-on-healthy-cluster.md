# A just-started replica advised trust-disks

Found by an independent model-run test of the operator's tools. The status of a replica that had yet to hear its leader
advised `trust-disks` on a healthy cluster.

**Cause.** Every recovering replica without a leader gave that advice.

**Fix.** It is given only after eight election timeouts without a leader, and not while an active majority answers
pre-votes.

**Cost.** None.

**Test.** `LostMajorityTest.advisesNoTrustWhileActiveMajorityAnswers`.
