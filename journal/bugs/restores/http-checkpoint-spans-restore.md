# An HTTP checkpoint, an upload or a projection continued across a restore

**Found by** an independent model-run test of restores; the upload and the projection by reading the code.

**How it showed.** An HTTP reader checkpointed what it had read before a restore, and passed 100 new records. An upload could start over
in the restored log and publish the discarded state. A projection that stores no history continued at its offset.

**Cause.** An epoch was an entry index, and indexes repeat after a restore. The other two named only an offset.

**Fix.** The first entry of a term says whether the term was won without a majority of proven disks, as it is after every restore. Applying
it changes the log's `generationId`, and notes the end of the log in each consumer. An HTTP epoch is a hash of the log's id, that
generation and the last takeover. A checkpoint without an epoch then needs a recorded read. A projection without a stored history is
refused if its offset is beyond the noted end, which a power loss never causes: it confirms the new history before it applies a record of it.
An upload learns the history id of its offset with its first attempt, and later attempts name it.

Sending the history id as the epoch was rejected: the header precedes the records, so each election would fence every following reader.

**Cost.** A power loss of a majority looks like a restore, so HTTP readers with an epoch read their last batch again; see also
[readers without one](../consumers/power-loss-fences-http-readers.md). A projection without a stored history makes one query per change of leader.

**Not fixable.** A plain reader that resumes with a bare offset sends the same request as one that means the new record at that offset.
The examples store no offset. A snapshot that is computed before a restore and first uploaded after it is such a bare offset too.

**Test.** `RestoredConsumerTest`, `OwnershipTest`, `SnapshotTransferTest.uploadAbortsAndStartsOverOnTheNextLeader`.
