# After a clock error, a disk of a discarded history won elections

Found by an independent model-run test of [the ranges of terms](terms-repeat-after-restore.md).
The clocks had once been ahead, or were set back. All nodes were restored, and later
one node from the discarded history. It became leader, and the current records were lost.

**Cause.** The discarded history had the higher terms. Its activations therefore looked newer too, so the restored node took
its active peers for superseded runs, and won an election by all voters.

**Fix.** The first entry of a term names every earlier activation that still counts. A recovering voter that does not know a peer's
activation of an earlier term than its last entry is therefore of another history, whatever the clocks show. It does not campaign while such
peers are a majority, and is copied anew once one of them commits as leader.

**Cost.** None in plain use. The current leader still steps down once for the higher term.

**Test.** `RestoreTest.keepsHistoryOfActiveMajorityAfterClocksWereSetBack`; the model case `restore-clock-set-back`.

## Without an active majority

**Fix.** The state checkpoint keeps the terms on both sides of the last 64 starts of a history, and a reply to a pre-vote lists them. A
candidate whose log has skipped a voter's history needs a majority that shares a later one with it (`VoterHistories`). No power loss
leaves such a voter: every voter takes part in the election that starts a history, and refuses a candidate with less.

**Cost.** 16 bytes per history in a checkpoint and in such a reply. The log waits until the restored node is emptied, and its status says so.
With correct clocks it also waits if the current history is on only a minority of the disks, as beside three disks of a discarded one.

**Test.** `RestoreTest.electsNoDiskOfDiscardedHistoryAfterClockErrorAndPowerLoss`, `VoterHistoriesTest`; the model case
`restore-ignores-skipped-history`. `restore-clock-set-back` had allowed three faults, and this loss takes four.

## Read replicas

A read replica returned discarded records and kept discarded voters, also in reads that had passed a barrier.

| Cause | Fix | Test |
| --- | --- | --- |
| The leader adopted the replica's higher term, and conflicts were looked for only between ranges | They count within any range but the first | `RestoreTest.keepsHistoryOfActiveMajorityAfterClocksWereSetBack`, `DiscardedMembershipTest.replacesVotersOfDiscardedHistoryAfterClockError` |
| Even with correct clocks, a new leader answered a barrier before it had announced its first commit | A read replica asks only once it knows a commit of the term. That delays its reads after an election by up to a heartbeat | `RestoreTest.readReplicaConfirmsNoRecordOfDiscardedHistoryAfterElection` |

## Still open

The log does not resume by itself (`RestoreTest.expectedToFailResumesByItselfAfterClockErrorAndPowerLoss`).
Two histories that start from one backup know nothing of each other. Once the witnesses are gone, the disks are the same
whichever ran first, so only a clock can order them.

| Option | Why not |
| --- | --- |
| Count an era up whenever the terms are ahead of the clock | The restore resets the era too. A history that starts after the clock has caught up gets the lower one |
| The history on most disks wins | Right within the fault model, but three restored disks would then erase two intact ones |
| Elect nobody whenever any two disks disagree | With correct clocks, one restored disk would stop a log that recovers by itself |
