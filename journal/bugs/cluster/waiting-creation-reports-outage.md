# A creation that waited for space reported an outage

**Found by** an independent model-run test of budgets. With all nodes up, `log create` ended with `OUTCOME_UNKNOWN` and "no majority answered".

**Cause.** The controller ends each wait after 2.5 s. The forwarding node and the client repeated it at once, so their timeouts always interrupted an attempt.

**Fix.** Neither repeats the wait with less than 3 s left. The call fails with the controller's `OVERLOADED`, and no attempt remains open.

**Cost.** Such a call gives up as much as 3 s before its timeout. With a timeout below 2.5 s, its outcome is still unknown.

**Test.** `BudgetDivisionTest.creationThatWaitsForSpaceUntilItsTimeoutFailsWithoutEffect`.
