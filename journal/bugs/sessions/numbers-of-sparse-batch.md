# The numbers within a batch with gaps were unknown

**Found by** independent model-run tests of the clients.

**How it showed.** A Java session sent numbers 0 and 2 and an unnumbered record in one batch. Over HTTP, number 1 was then a duplicate, and the
true retry of number 2 got `NUMBER_CONFLICT`. In other batches with gaps, every true retry got `NUMBER_GAP`.

**Cause.** A request had only the first and the last number, and the leader took a batch as consecutive if their distance matched its record count.

**Fix.** Such a batch has its `numberRanges` in the request and in the entry. For a run with gaps, `NumberLookup` finds the offset of a number by
bisection, and that record is compared. Ending a batch at each gap was rejected: such a producer would have 8 records in flight.

**Cost.** 4 bytes per append request, and 16 per range in the log. A batch ends at 1,024 ranges. A repeated number within a run with gaps costs
up to about one pass over that run, instead of an immediate refusal.

**Still open.** The ranges are deleted with their entry, and a client of 0.1.0 sends none, so those retries still get `NUMBER_GAP`. Keeping them in
the session would make its state unbounded.

**Test.** `MergedRunsTest.reportsNoDuplicateForTheUnnumberedRecordOfABatch`, `tellsTheStoredNumbersOfBatchesWithGapsFromTheSkippedOnes`.
