# A state checkpoint above 64 MiB halted each leader that had to send it

Found by an independent model-run test of conditional appends. When a follower returned from behind the floor, three of five nodes halted
within 1.5 s.

**Cause.** Closed and replaced sessions kept the refusals of their last 32 batches, nothing bounded the sum, and a checkpoint was one frame.

**Fix.** From format 4, a checkpoint above 1 MiB travels in acknowledged parts (`CheckpointTransfers`), and a repair fetches it in parts.
A new leader copies the session table without encoding it. The state itself is bounded by [entry 255](../../decisions/255-state-budget.md).

**Cost.** While the cluster has format 3, a follower that needs a checkpoint above 63 MiB waits until every node is upgraded.

**Test.** `StateSizeTest.sendsALargeCheckpointInPartsDespiteLosses`, `SessionTableTest.neverAnswersABatchWithForgottenRefusalsAsStored`.
