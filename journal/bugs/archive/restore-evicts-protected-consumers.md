# A restore evicted protected consumers, and raised the floor without a snapshot

**Found by** a model-run review of the [fix for a restored floor](restored-floor-below-archive.md).

**How it showed.** After a restore to a time before a cut, the log raised its floor over the deleted records whatever held
it. An evicted consumer also lost its hold on the records that were left.

**Cause.** The floor was the only way to say that the archive lacks records.

**Fix.** The state has the end of the missing records beside the floor. Uploads and appends continue, and a read below that
end fails with the reason. The floor follows by the rules of any cut. `--to` is refused if it would pass a protected
consumer, unless `--force` is given. Taking the snapshot from the archive was rejected: the one that permitted the cut can
cover discarded records. Stopping the uploads until an operator acts would fill the log.

**Cost.** Until the operator acts, a read from the floor fails.

**Test.** `MissingRecordsTest`.
