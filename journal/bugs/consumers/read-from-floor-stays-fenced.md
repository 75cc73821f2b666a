# An HTTP reader with `from=floor` stayed fenced

**Found by** a model that read the code.

**How it showed.** After a rewind to the floor, a reader without an epoch read again with `from=floor`, and each checkpoint got `CONSUMER_FENCED`.

**Cause.** `OffsetReads` was told only of reads whose `from` was a number.

**Fix.** Every read with `from` counts. One without it still does not, since any look at the log would then admit a replaced reader's checkpoint.

**Test.** `RecordsTest.acceptsACheckpointAfterARewindOnceItsReaderHasReadAgainFromTheFloor`.
