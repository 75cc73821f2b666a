# `NUMBER_CONFLICT` named a later line than the first wrong one

**Found by** an independent model-run test of the clients.

**How it showed.** Five new records under used numbers got `line: 3`. A producer that resumed at that line lost the first two.

**Cause.** The [backward search](true-retries-refused.md) reported the line at which it had stopped.

**Fix.** Every error of `DuplicateCheck` names the first unconfirmed line. The search also notes which earlier lines it saw under their numbers,
so those are not sent again.

**Test.** `MergedRunsTest.reportsTheFirstLineThatIsNotStored`.
