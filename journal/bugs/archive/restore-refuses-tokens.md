# A restored log refused every stored position token

**Found by** an independent model-run test of the archive, on real processes.

**How it showed.** After a lossless restore, a projection with a stored history got `HISTORY_DIVERGED`. The payment
example stored none, and kept the sum of a lost record.

**Cause.** The client compared log ids, and a restore changes the id.

**Fix.** The restore point lists the former ids. For those, a read leaves the check to the log, which has their leader
epoch ids. The example stores the history in each row, and deletes diverged rows when it starts.

**Cost.** Commands and conditional appends still need a token of the restored log. The example's table has a new column.

**Test.** `ArchiveIT.outboxAndProjectionContinueExactlyOnceAfterAllDisksAreLost`, and
`PaymentsTest.deletesOnlyTheRevenueOfRecordsThatTheLogLacks`.
