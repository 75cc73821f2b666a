# A discarded history that had adopted a higher term won elections

Found by an independent model-run test of [the fix for clock errors](clock-error-orders-histories.md). The clocks had once been ahead,
so three restores of one backup started their histories in one range of terms. The second adopted the higher term of a disk of the first,
and the third started between those terms. After a power loss, one disk of the second became leader and replaced acknowledged records.

**Cause.** A log records only its jumps between ranges. The candidate had passed the voters' history within a range, so it seemed to have skipped none.

**Fix.** Such a candidate entered the range below the voters' start, so they have skipped its history. `VoterHistories` now checks that direction
too: a majority must share that history, or a later one, with the candidate.

**Cost.** No format changes. The log waits until the restored node is emptied, as it does if the discarded history starts at the higher term.

**Test.** `RestoreTest.electsNoDiskOfDiscardedHistoryThatAdoptedHigherTerm`, `VoterHistoriesTest`; the model case `restore-clock-set-back`.
The model has no ranges, so it had seen every skipped history.
