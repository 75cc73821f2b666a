# After a change of controller, a small creation cut a third of another log

**Found by** an independent model-run test of budgets.

**How it showed.** `log create --set max-bytes=1MiB` took an idle log from 97 to 46 MiB, and the space went to a third log's surplus.

**Cause.** An unknown peak decided only whether a log shrinks. It then fell to a target that was computed without the peak.

**Fix.** Such a log gives up the deficit of its nodes and no more. Needs are granted before surplus, so that the freed space reaches them. A first version counted only a new log's minimum, and creations, which wait for half of their target, never finished.

**Test.** `SpaceDivisionTest.logWithAnUnknownPeakGivesUpOnlyWhatACreationNeeds`.
