# A creation that failed still cut another log

**Found by** an independent model-run test of budgets, in two ways. Each deleted about half of a log's retained records.

**Cause.** A log that pinned more than its lowered `max-bytes` counted at the setting, so a claim seemed to fit. And a node that was too
small limited a creation again once the other logs had shrunk for it.

**Fix.** The division subtracts what fixed logs pin beyond their budgets. A node that was too small while a creation waited stays left out.

**Tests.** `SpaceDivisionTest.noLogShrinksForSpaceThatAnotherPinsBeyondItsLoweredMaxBytes`, `BudgetDivisionTest.creationThatHasShrunkALogIsNotRefusedForASmallDisk`.
