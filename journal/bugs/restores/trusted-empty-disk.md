# Trusted disks outvoted a complete copy

Found by an independent model-run test of disk recovery. With three disks lost, the `trust-disks` command in the status
did nothing and exited with 0. Naming the empty nodes restarted logs at offset 0 beside two complete voters, and
`trust-disks-after` trusted an old copy while a reachable voter had more.

**Cause.** A trusted replica became active without asking any peer, and the command left out empty replicas.

**Fix.** A replica asks every voter before it is trusted (`VoterSurvey`), takes over the highest term, and votes for no
candidate with less than the most complete answer (`DiskTrust`). It stays marked as lost until it has caught up. The
command includes empty replicas, and fails if it achieves nothing. The election starts a new range of terms, by which a
voter that missed it loses later elections and finds that it must be copied anew; a leader ignores its reports
meanwhile.

**Runs on five processes with `trust-disks-after=5s`.** After a power loss with one node missing, the log resumed with all records and three
decisions. Three restored disks followed the one complete voter. Three empty disks stayed without a leader, also beside the two
complete voters, and the suggested `log trust-disks` then kept every record.

**Cost.** Trust takes up to 2 s longer if a voter does not answer, and is refused while a reachable voter is starting or
has failed. The term jumps to a multiple of 1,000,000.

**Test.** `LostMajorityTest.trustedOldCopiesElectOnlyMostCompleteReachableVoter`,
`trustsNoDiskWhileReachableVoterHasNotReadItsOwn`; the model cases `rules-trusted-disks` and `trust-without-survey`.
