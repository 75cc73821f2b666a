# The division of space deleted records for claims that were never granted

Found by independent model-run tests of retention and the controller. A refused `log create` deleted 28,640 of another
log's 30,000 records. A restart of the controller deleted 24,597 of 40,000. Raising an empty log's `max-bytes` beyond the
disk squeezed a busy log to 1 MiB and evicted its consumer.

**Cause.** The division treated every number as a granted claim: a waiting creation, the settings that a log had at its
creation, and a `max-bytes` that could not fit. Shrinking came first, and a cut cannot be undone.

**Fix.** `SpaceDivision` repeats the division without each claim that does not fit in full. A raised `max-bytes` that does
not fit grows with its use. A new controller shrinks nothing until every log is accounted for, and takes no space from an
inherited log for another's surplus, because it does not know the log's peak. Guessing the peak from the budget was
rejected: the surplus is added on top, so the guess shrinks the neighbors.

**Cost.** For 6 hours after a change of controller, the surplus does not move from existing logs to busier ones.

**Test.** `BudgetDivisionTest`.
