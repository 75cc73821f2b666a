# A disk of a discarded history keeps that history's voters and tombstones

Found by an independent model-run test of [the new ranges of terms](bug-terms-repeat-after-restore.md). **Open; no fix has been tried.**

All nodes were restored, and later one node from a backup of the discarded history.

| Symptom | Cause, from the code |
| --- | --- |
| Once it led, the log had that history's voters. After crashes, two majorities acknowledged one offset | The replica's descriptor holds the membership at its creation and survives the discarding of its entries. That membership has a later term than the current one, which dates from before the first backup, so `AdoptionReporter` reports it as a lost move |
| It never started a replica that had left it in that history | `DataDirectory.isRetired` compares only the indexes of memberships |
| All nodes returned discarded records, after clocks had once been 8 h ahead | While a log's range of terms is ahead of the clock, the clock orders no histories, and the one with more power losses wins |

The manual had called such a restore safe, and again says to delete those backups.

**Candidate fix.** The first leader of a new history appends its membership again, so that it outranks every discarded one, and tombstones
store their term. The third case needs evidence that depends on no clock.

**Test.** `discarded-history-keeps-voters.py` and `discarded-history-blocks-replica.py` in `fault-tests/known-issues/`, and
`RestoreTest.expectedToFailKeepsCurrentHistoryAfterClocksWereSetBack` for a clock that is behind the terms.
