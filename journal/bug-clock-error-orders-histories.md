# After a clock error, a disk of a discarded history won elections

Found by an independent model-run test of [the ranges of terms](bug-terms-repeat-after-restore.md). **Fixed while a
majority is active; otherwise open.** The clocks had once been ahead, or were set back. All nodes were restored, and later
one node from the discarded history. It became leader, and the current records were lost.

**Cause.** The discarded history had the higher terms. Its activations therefore looked newer too, so the restored node took
its active peers for superseded runs, and won an election by all voters.

**Fix.** The first entry of a term names every earlier activation that still counts. A recovering voter that does not know a peer's
activation of an earlier term than its last entry is therefore of another history, whatever the clocks show. It does not campaign while such
peers are a majority, and is copied anew once one of them commits as leader.

**Cost.** None in plain use. The current leader still steps down once for the higher term.

**Test.** `RestoreTest.keepsHistoryOfActiveMajorityAfterClocksWereSetBack`; the model case `restore-clock-set-back`.

## Still open

Without an active majority (`RestoreTest.expectedToFailKeepsCurrentHistoryAfterClocksWereSetBack`), and for read replicas, whose
tables of activations can be incomplete.

Two histories that start from one backup know nothing of each other. Once the witnesses are gone, the disks are the same
whichever ran first, so only a clock can order them.

| Option | Why not |
| --- | --- |
| Count an era up whenever the terms are ahead of the clock | The restore resets the era too. A history that starts after the clock has caught up gets the lower one |
| The history on most disks wins | Right within the fault model, but three restored disks would then erase two intact ones, which win today |
| Elect nobody while the disks disagree | Safe, and not built. Each replica would have to store where every history starts, also across state checkpoints. The stored activations cannot replace that: two old disks and one uncommitted rejoin look alike, and would stop a log that can recover |
