# A disk of a discarded history keeps that history's voters and tombstones

Found by an independent model-run test of [the new ranges of terms](terms-repeat-after-restore.md). All nodes were
restored, and later one node from a backup of the discarded history.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Once it led, the log had that history's voters. After crashes, two majorities acknowledged one offset | The replica's descriptor survives the discarding of its entries, and its membership had a later term than the current one | The entry that activates a replica carries a committed membership. If no entry before it holds the descriptor's, the replica restarts with the leader's. A read replica compares the leader's announcement |
| It never started a replica that had left it in that history | The tombstone had a higher index than the catalog's membership | The node asks the log's leader, after a barrier, and removes the tombstone if it is a member |
| It advertised that history's location of the metadata log (found while fixing) | The highest version won | The catalog wins, once a barrier has confirmed it |
| While it reached no leader, `log status`, `ok-to-stop` and the cancellation of a move took its voters for the log's (found by a model-run review) | The report with the highest membership index won | Reports of active replicas and leaders win, and then the higher term |

Considered: the first leader of a history appends its membership again. After every power loss, each log would then be
newer than the catalog and be adopted, and a replica could become active before that entry. Tombstones with a term do not
help alone, as the current membership is older by term too. Ignoring a tombstone whenever the catalog lists the node would
let former voters elect a leader after a restore of only the metadata nodes.

**Cost.** Such a replica restarts once more, which takes 1 s. After a power loss, the first entry of a term and each rejoin entry hold a membership.

**Limits.** Each fix needs a leader. If every voter has also rebooted, the one with the tombstone is missing from their
election, and the log waits until that node is emptied (`expectedToFailResumesDespiteTombstoneAfterRebootOfAllHosts`).
A node that knows none of the metadata log's present replicas must
be emptied too. A replica that only the discarded history had keeps its space: deleting it on a leader's word would let
restored former voters delete the real copies of a moved log.

**Test.** `DiscardedMembershipTest`; the model case `restore-keeps-discarded-voters`.
