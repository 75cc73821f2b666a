# One small disk shrank the budget on four large ones

Found by an independent model-run test of the operator's tools. A node started once without its data disk, and a consumer
was evicted from disks that were 86% free.

**Cause.** A budget was the minimum over all hosts, whatever had become of them.

**Fix.** `SpaceClaims` leaves out a minority of voters whose capacity is over 1/16 below their budgets. Such a node counts
as failed after `repair-delay`. The planners choose a node that is smaller than a log's budget last.

**Cost.** The small node's disk can fill, which stops its replicas until they are rebuilt elsewhere.

**Test.** `BudgetDivisionTest.voterThatReturnsWithSmallDiskShrinksNoBudgetAndIsReplaced` and
`smallSpareReplacesDeadVoterWithoutShrinkingTheBudget`.
