# A late Kafka commit undid checkpoints, and fenced the only reader

**Found by** an independent model-run test of the clients.

**Symptom.** A reader's commit timed out at a paused or unreachable coordinator. The reader reconnected and committed more. Then the first commit ran:
the checkpoint fell, and every later commit got error 44. A tool's late commit likewise undid a rewind.

**Cause.** The listener took every lower offset for a seek. OffsetCommit has no sequence number, and the closing of its connection arrives after it.

**Fix.** `LateCommitGuard` defers a tool's move, and a commit that moves back a checkpoint of another connection, by 250 ms, and drops it if its
connection has closed by then. The listener reads on behind a commit, so that pipelined commits do not hide the close. kafka-clients must also retry
on the same connection, 50 ms to 2 s after a retriable error; a later retry is refused, and raises that limit. A reader's first commit on a connection
needs no retry. A reader's commit that was not a move back when it was checked is checked again if it becomes one.

**Failed attempt.** Requiring a retry from every client. A second model-run test showed that librdkafka retries neither an admin request nor a commit
of which only some partitions fail, so it could not rewind. Its admin client and its readers with `assign` send the same request.

**Higher offsets.** A third test showed that a late forward commit undid a rewind, if it came from a member or was its connection's first. Unless it follows
its connection's own commit, it is now dropped if that connection has closed, and deferred if the group's members have rewound or the connection has observed no epoch.
Without that last deferral, the script for `assign` still failed: the commit ran before the close was read.

**Cost.** 250 ms for those commits, and in Java one retry. There `commitAsync()` reports a retriable error if it moves back a checkpoint that has
changed since its connection last committed.

**Not covered.** A close that arrives more than 250 ms after the commit, or behind 256 requests or 128 KiB. In Java that leaves a forward commit, a reader's first
commit on a connection, and a retry that is abandoned and still arrives within the limit.

**Test.** `LateCommitTest`, `LateCommitGuardTest`.
