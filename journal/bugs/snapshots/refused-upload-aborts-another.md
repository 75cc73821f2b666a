# A refused upload aborted another client's

**Found by** an independent model-run test of the [fix for abandoned uploads](abandoned-uploads-accumulate.md). After an oversized snapshot was refused, a pause of 8 s aborted
an open upload of that kind.

**Cause.** Every refusal shortened the open upload's timeout to 5 s, for good.

**Fix.** Only an upload that would be accepted after the open one waits for it. The shorter timeout is checked at each of its attempts, so it ends when they do.

**Tests.** `FullLogTest.uploadThatCanNeverFitDoesNotWaitForAnOpenOne` and `SnapshotContentionTest.uploadKeepsItsTimeoutOnceNoOtherWaitsForIt`.
