# What the campaigns found after membership changes and the controller

## Problem

About 130,000 seeds at `f84437d` had 29 failures. Their messages suggested three groups, and the traces showed five
causes: "the controller does not settle" covered two unrelated ones. Only a tenth of the seeds exercise the controller,
so a temporary build that exercised it in every seed followed, and found two more within its first 2,400 seeds.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 10 | A deposed controller lived until its next tick, and applied its successor's move to a node that it did not know | It ends when the catalog shows another controller's epoch |
| 2 | A catalog change overwrote a move that was still being recorded, so its destination looked empty and was removed | Unrecorded moves are applied on top of the catalog, and keep their destinations in the cluster |
| 7 | The planners ignored the 2 MiB of overhead per log that the move's own check counts, and chose the same full node after each cancellation | Both count it |
| 5 | A learner reported itself active before its `lost` flag was cleared on disk. It crashed, was promoted, and returned as a third lost voter beside two faulty ones | Activation waits for that flush |
| 5 | Too many voters of a new log had been emptied earlier, and took themselves to have lost it | Addressed separately by `9d0039e` |
| 1 | With a decommissioning node in both voter sets, each cancellation arrived after the change that it was to cancel, and was cancelled in turn | A cancellation is not cancelled for a node that is up |
| 1 | A leader without its oldest files asked for the floor in the client's order: itself and a follower that waited for those files. Their refusals took the whole timeout | It asks one peer after another |

## The learner

The fault generator already treated a rebuilt voter as faulty until its write queue was idle, which hid this window for
fixed voters. Counting every learner as faulty in the same way would have made the seeds pass, but the documented limit
would then have been wrong: a crash must not make a voter faulty. The fix costs a lost replica one more flush. Trusting a
disk still activates it at once, because that is an override.

## Pre-votes

105 nodes with 1,000 logs on a saturated CPU held 40,985 elections. A pre-vote round began every 50 to 100 ms and
discarded the replies to the previous one. After four rounds the interval now doubles, up to eightfold.

Backoff alone would delay the election when a voter returns with an older log, since only a voter that has backed off
can win. Starting a new round on each request from such a voter was rejected on paper: it would discard replies again.
The voter is sent the current round instead. In the simulator an isolated candidate begins at most 8 rounds in 3 s, and
leads within 250 ms of the voter's return. The run with 105 nodes was not repeated.
