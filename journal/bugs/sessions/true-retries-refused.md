# The stricter duplicate check refused true retries

**Found by** an independent model-run test of the [stricter check](unverified-duplicates.md).

**How it showed.** The retry of a large HTTP request got `NUMBER_UNVERIFIED` after a cut of older records, or in a busy log. So did the 15th
`append` command of a session. An input from 0.1.0 got `NUMBER_GAP` if its first line recurred, and `NUMBER_UNVERIFIED` behind 9 million records.

**Cause.** The search began at the lowest possible offset and gave up there, or took a later equal record for the first line. Merging chose the
shortest pair of runs, which often held the start of the newest input.

**Fix.** Input whose first offset is unknown is matched as a whole, from its last record backward. The starts of the last 6 inputs are merged last.

**Cost.** That search has no limit but the run, or for numbers from 0.1.0 the log, so a wrong record can cost one pass over it. Its duplicates are
printed together, and its error names the last wrong line.

**Test.** `UntrackedNumbersTest`, `RecordsTest.confirmsTheRetainedPartOfAMergedRunAfterACut`, `NumberHistoryTest.keepsTheStartOfTheLastInput`.
