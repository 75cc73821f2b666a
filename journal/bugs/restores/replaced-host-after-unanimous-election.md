# A replaced host could elect a stale leader

Found by reading the restart rules, and reproduced in the simulator and in Spin. All five voters elected a leader, which
activated the replacement of a host. Two of them received no entry, while the replacement helped to commit a record.
The old host returned, and elected a leader with those two.

**Cause.** Only the leader's first entry named the replacement, and that entry can commit with the replacement's own help.

**Fix.** The vote request names the runs that the election would activate, and each voter stores them with its vote. A
campaign is unanimous only for those runs. A vote names the candidate's newest known activation, so a superseded
candidate restarts instead of winning.

**Cost.** About 30 bytes per vote, and per recovering voter in a vote request. Voters of 0.1.0 ignore both.

**Test.** `SupersededRunTest.electsNoStaleCandidateAfterUnanimousElectionActivatedReplacement`; the model cases
`rules-superseded-by-election` and `vote-omits-activations`.
