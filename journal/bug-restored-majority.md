# Three restored disks lost records although their witnesses showed it

Found by an independent model-run test of disk recovery. Three voters were restored from old copies. All five then
elected a leader without the newest acknowledged records. Three restored former voters of a moved log likewise elected
one and acknowledged a used offset.

**Cause.** A witness that did not match was cleared, and a removed replica deleted its witness, so the votes counted as
those of intact disks.

**Fix.** The witnessed position stays in the witness and in the hard state until the replica is active. A vote carries
it, and counts as lost if the candidate has less. If all voters have one, the cluster was restored and the election goes
ahead; an activated voter keeps saying so until its activation commits. A removed replica leaves such a witness, and its
vote counts as lost, because five restored former voters look like a restored
cluster. `cluster start` no longer kills nodes that wait for `trust-disks`.

Failed attempt: raising the term above the witnessed one also covered the crash of the first leader, but a restored
cluster then no longer had the terms of its copy.

**Cost.** A restore of all nodes needs `trust-disks` if only three or four voters show it.

**Test.** `LostMajorityTest.electsNoLeaderWhenWitnessesShowThatMajorityWasRolledBack`, `BallotTest`, `FormerVotersTest`;
the model case `rules-witnessed-rollbacks`.
