# The console showed wrong or unmarked figures

**Found by** an independent model-run test of the console under faults.

| How it showed | Cause and fix |
| --- | --- |
| 200 appends/s for 2,807 after an outage | The records were spread over the outage, as for a follower that catches up. A point now counts those that were appended within it |
| "No replica was slow" after a pause of 4 s | A step kept only its last sample. The leader samples every 100 ms while it has work, and keeps peaks from 200 ms on |
| The same text for lost history | The note gives the time that no leader's history covers |
| An evicted consumer had lag 0 | Points omitted consumers at the end, so absence meant 0. They list those too, and absence is a gap |
| The oldest records of one partition were "the latest of all" | The page says what it shows, and links to the partitions |
| Eviction of current shards was suggested | A current consumer within `retain-bytes` gets no command |
| "Cut: now" for ten minutes | The forecast says what the cut waits for |
| Unconfirmed offsets were unmarked, and a full log was "healthy" | They read "at least"; the list shows a refusal and a failing archive |

**Cost.** A consumer's lag is still that at the end of a step, since its peak needs a pass over all consumers.

**Tests.** `LogHistoryTest`, and `FiguresTest` and `StaleStateTest` in `test_console.py`.
