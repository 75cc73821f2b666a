# Skipped numbers were reported as duplicates

**Found by** an independent model-run test of the clients.

**How it showed.** `append --first-number`, or an overtaken request with `allow_gaps`, succeeded for records that were never stored.

**Cause.** A session kept only its last number.

**Fix.** `NumberHistory` keeps the gaps between the last 16 runs, and the end of the newest older gap. A number that may have been skipped gets `NUMBER_GAP`. The first version took the numbers within a batch to be consecutive, which an independent model-run test broke with a Java producer; the leader now marks a sparse batch, and the history vouches for no number up to it. Refusing gaps was rejected, because programs rely on them.

**Test.** `NumberHistoryTest`, `RecordsTest.reportsNoDuplicateForASkippedNumberOrAnotherRecord`.
