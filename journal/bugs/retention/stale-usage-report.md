# A delayed usage report cut another log

Found by an independent model-run test of the core. A former leader was cut off from the controller, and delivered its report
after `max-bytes` had been lowered. Another log shrank from 114 to 18 MiB and lost 2,900 of 4,000 records.

**Cause.** Reports were ordered only by the fencing token, which a change of settings does not raise.

**Fix.** A report of an earlier term is dropped. A budget or `max-bytes` that is known only from a report is confirmed by a
query before any log on those nodes shrinks, and before a command repeats it. Ordering by index alone would not help a new
controller, whose first report may be the old one.

The first version asked only before a shrink, so an old report could still keep a neighbor from growing. A report that
changes a known budget is now always confirmed.

**Cost.** One query per change of `max-bytes`, and one per log before a new controller shrinks its neighbor.

**Test.** `BudgetDivisionTest.delayedReportOfAHigherBudgetTakesNoSpaceFromOtherLogs`.
