# A second site restore reused the offsets of a deleted log

**Found by** an independent model-run test, on real processes.

**Cause.** The first restore had reserved them only in its own catalog, and the second skipped all instances that
`--instance` did not select.

**Fix.** `cluster restore` reserves the offsets of every ended instance, selected or not.

**Cost.** A name that another cluster has deleted under the same URI starts above 0.

**Test.** `ArchiveIT.restoredSiteReusesNoOffsetOfADeletedLogAndAsksWhetherADrillIsMeant`.
