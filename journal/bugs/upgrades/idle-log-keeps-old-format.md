# An upgraded log without appends refused Kafka commits

Found by an independent model-run test of the upgrade.

**Cause.** A log's format is raised before its next proposal. A check ahead of the queue refused commands by the old format's
rules, so they never became proposals.

**Fix.** That check refuses nothing while the log's format is below the cluster's. The sequencer raises the format, and checks again.

**Test.** `FormatUpgradeTest.raisesTheFormatOfAnIdleLogForACommandThatNeedsIt`, seen to fail.
