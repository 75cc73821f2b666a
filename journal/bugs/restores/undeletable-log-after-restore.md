# A deleted log could not be deleted again after a restore of the metadata nodes

Found by an independent model-run test of restores. The restored catalog listed a log that its nodes had deleted.
`log delete` and `log trust-disks` failed, and an intact successor of the same name stayed unlisted.

**Cause.** A node never started a replica of a log that it had deleted, and a deletion needs the log's own leader.

**Fix.** The node starts such a replica as lost, never as a founder. A deletion that finds no leader goes ahead if every
host answers that its replica is lost and empty. The client, which first asks the leader for an index, makes the same
check. The nodes do not repeat the deletion themselves, since the restore may
be meant to undo it.

**Cost.** Such a deletion takes 3 s, and leaves no decision record, because the log has no last decision.

**Test.** `RestoreTest.deletesLogAgainThatRestoredCatalogLists`.
