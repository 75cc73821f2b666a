# Former voters elected a second leader after a restore of the metadata nodes

Found by an independent model-run test of restores. A log moved off the metadata nodes after their backup. Restored,
they elected a leader and acknowledged used offsets. Those records vanished when the real log was listed again.

**Cause.** A witness of removal stopped counting once the catalog listed the node, and the catalog was restored too.

**Fix.** The catalog no longer overrides that witness. A vote also says whether its sender was removed, and one such
vote keeps the ballot from counting as a restore of all nodes: the later voters may be intact.

Considered: asking the later voters whether they were restored too. They can be unknown to the restored catalog, or
have passed the log on, so this needs their ids in the witness and a new request.

**Cost.** After a restore of all nodes, a log that has left a voter since the copy waits for `log trust-disks`.

**Test.** `RestoreTest.electsNoLeaderAmongFormerVotersThatRestoredCatalogLists`, `BallotTest`.
