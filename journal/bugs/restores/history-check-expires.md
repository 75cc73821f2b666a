# A stored history stopped detecting a restore after 256 leaderships

**Found by** an independent model-run test of the operator's tools. A reader resumed at a discarded position without an error, after 260 transfers of the leadership.

**Cause.** A log remembers the ids of 256 leaderships, and accepted any id for older records.

**Fix.** An id begins with the time of its leadership, and a log remembers its possible restores separately. An id that is older than a restore cannot belong to a
record after it. Refusing every forgotten id was rejected, since it would stop a lagging reader. So was an id that inherits a part of its predecessor's: replicas
that start from different checkpoints would disagree.

A second test showed the same after the restore of a longer backup, which lies beyond the reader's offset. Each restore therefore also keeps the id before it,
and no id between the two is accepted.

**Limit.** After 256 leaderships, the check needs entry times that advance across the restore, which they do not after clocks were ahead.

**Test.** `LeaderEpochIndexTest`.

## Without a clock

Format 3 records a restore that the voters can tell from a power loss. Above one, an id now passes only if the log remembers it. So that
lagging readers continue, such a log remembers 4,096 leaderships, and never drops those below the restore. A reader of still older records
gets the 256th newest id. It used to get the oldest, which the next election would now invalidate.

A restore that looks like a power loss is still judged by times, with two more refusals: an id that is newer than the oldest remembered one,
and one with the restore's own time if the log's time stood still. An id whose future time the clocks have since passed is accepted, and so is
one with the restore's time below a longer backup. The README keeps a row for that.

| Option | Why not |
| --- | --- |
| Refuse forgotten ids above every possible restore | One power loss and 256 leaderships would stop a healthy reader |
| Refuse every id with the time of a possible restore | Written first. A transfer in the same second as the election after a power loss has that time too |
| Derive an id from the last possible restore's hash and a counter | It would verify any id in constant space, but changes what applying an entry does. Not tried |
