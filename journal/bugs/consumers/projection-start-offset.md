# A projection skipped or repeated records in a later run

**Found by** an independent model-run test of the clients.

**How it showed.** After a rollback in `applyRecord`, a second run published a snapshot ahead of the state. A standby applied 400 records twice.

**Cause.** The durable offset was read once, in the constructor.

**Fix.** Each run reads it. After the projection has thrown, the runner cannot know whether it rolled back, so it refuses to run again.

**Test.** `AccountBalancesTest.refusesToRunAgainAfterTheProjectionHasThrown` and `standbyStartsAtTheDurableOffsetAsOfItsRun`.
