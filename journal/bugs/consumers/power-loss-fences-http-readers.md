# A power loss or a rewind fenced an HTTP reader for good

**Found by** the author of the [fence for restores](../restores/http-checkpoint-spans-restore.md).

**How it showed.** After a power loss of most voters, a checkpoint without an epoch got `CONSUMER_FENCED`. A reader that uses `from` never got
past that, nor past a rewind.

**Cause.** Such a checkpoint needed a read that the log had recorded, and the log records only reads that name the consumer.

**Fix.** The records that a possible restore has kept are the same in both histories, so their checkpoint passes, and confirms nothing.
`OffsetReads` remembers on each node what it sent to readers with `from`. A fenced checkpoint gets the current epoch if the records after the
kept ones were sent without a gap and in the present history. After a takeover only a read counts that starts at the checkpoint and follows a
refusal, so an unrelated read alone excuses nobody.

Recording such reads in the log was rejected: an idle consumer would cost every reader a command per batch. Demanding a refusal after a power
loss too was rejected: a reader that stores its own offset never reads again.

**Cost.** Up to 1,024 pairs of log and identity per node, with 32 ranges each. A reader that spreads its reads over nodes must read again through one.

**Still open.** After a true restore, another reader of the same identity that reads across the restored end excuses a stale reader without an
epoch. The node sees the same requests as from one reader after a power loss.

**Test.** `OwnershipTest.readerWithoutAnEpochCheckpointsOnlyTheRecordsThatAPowerLossHasKept`, `OffsetReadsTest`,
`RecordsTest.acceptsACheckpointAfterARewindOnceItsReaderHasReadAgainFromThatOffset`.
