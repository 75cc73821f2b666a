# A record was a "duplicate" of an equal one under another number

**Found by** the author of the [duplicate check](unverified-duplicates.md), and listed as a known issue.

**How it showed.** In a log with two producers, the record of number 1 was sent under number 0, got 200, and was not stored.

**Cause.** A merged run only bounds the offset of a number, and any equal record within the bounds counted.

**Fix.** Data entries already have the last number of each batch. The query `ListNumberedBatches` reads those, and a match by content counts
only if `NumberLookup` finds the expected number at that offset. Session ids change with each opening, and the opening's entry may be cut, so
format 2 now also stores a digest of the session's name with each batch. Entries without it are compared by number alone.

**Cost.** 8 more bytes per batch in an entry with numbers. A repeated input within a merged run makes one query per 256 KiB of the log
that has a match. A true retry within a sparse Java batch of 0.1.0 now gets `NUMBER_GAP`, as it does in format 2.

**Still open.** 0.1.0 stored neither the name nor the gaps of a batch, and nothing about deleted records. For those, a skipped number and a
stored one leave the same state. A true retry within a sparse batch needs the number of each record in the request and in the entry. That
was not tried: the refusal loses nothing, and a Java producer continues from `getLastNumber()` instead of repeating numbers. Confirming only
a batch's last number was rejected, because its last record may be an unnumbered one.

**Test.** `MergedRunsTest.reportsNoDuplicateForTheRecordOfAnotherNumberOrSession`,
`UntrackedNumbersTest.refusesASkippedNumberWhoseRecordEqualsALaterOne`.
