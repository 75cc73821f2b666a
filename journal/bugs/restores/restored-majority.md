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

**What no rule can do.** Take two executions with a backup of voters 1 to 3 while 4 and 5 are down. In the first, nothing
more happens until all five hosts lose power. In the second, voters 1 to 3 commit records, are restored, and their hosts
reboot. Every disk and witness is the same in both, and the first must resume by itself, so the second does too. The
election needs all five votes, so a voter that does hold more always wins or blocks it.

| Attempt | Result |
| --- | --- |
| [Comparing the voters' histories](clock-error-orders-histories.md) | No disk holds the lost one. The model case `restore-rebooted-majority` loses records with that rule |
| A witness that survives a reboot | Not built. It needs a second durable device that no restore touches, and a flush to it before each report |

Likewise, three or four witnessed rollbacks beside voters without evidence arise both from a restore of all nodes and from
a restore of only those disks. Only the operator knows whether the loss is intended, so that log waits.
