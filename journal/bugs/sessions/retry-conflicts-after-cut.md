# A true retry got `NUMBER_CONFLICT` after a cut

**Found by** a model that read the code, and an independent model-run test of the clients.

**How it showed.** The first record of a repeated input was deleted, and another producer had stored an equal one. The answer said that the
session had stored another record, so a caller could send the input again under new numbers.

**Cause.** A heuristic for numbers from 0.1.0 took an equal record in the wrong position as proof that the cut did not explain the mismatch.

**Fix.** A mismatch in a run whose searched part is partly deleted gives `NUMBER_UNVERIFIED`.

**Test.** `MergedRunsTest.reportsNeitherAConflictForARetryNorADuplicateForAnotherRecordAfterACut`.
