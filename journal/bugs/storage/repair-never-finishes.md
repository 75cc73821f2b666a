# An empty spare node did not replace a dead voter

Found by independent model-run tests of the controller: while a consumer pinned over 75% of the disk, after `max-bytes`
was raised beyond the disk, because of another log's past peak, and when other files had filled the spare's disk.

**Cause.** The planner required more space than the log's own budget, and the division kept more than the planner assumed.
Nothing watched a learner whose node was up.

**Fix.** Both use one required size, which never exceeds the budget. Equal disks differ a little, so a move may exceed the
usable space by 1/64. `LearnerWatchdog` cancels a move whose learner has stored nothing for 2 minutes, and the planner then
prefers other nodes. A read replica is promoted if no other node is left. An inherited move checks for room too, and a
cancellation that the log refuses returns to the voters that the log has.

**Test.** `RedundancyTest`, `SpaceDivisionTest.movingLogTakesTheSpaceOfAPastPeak`.
