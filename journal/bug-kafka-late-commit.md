# A late Kafka commit undid checkpoints, and fenced the only reader

**Found by** an independent model-run test of the clients.

**Symptom.** A reader's commit timed out at a paused or unreachable coordinator. The reader reconnected and committed more. Then the first commit ran:
the checkpoint fell, and every later commit got error 44. A tool's late commit likewise undid a rewind.

**Cause.** The listener took every lower offset for a seek. OffsetCommit has no sequence number, and the closing of its connection arrives after it.

**Fix.** `LateCommitGuard` requires proof that the client still waits: a retry on the same connection, at least 50 ms after a retriable error, so that
a pipelined request does not count. That applies to a reader or member that moves back a checkpoint of another connection, and to any move by Java's
`Admin`. A reader's commit that was not a move back when it was checked never becomes one.

**Cost.** One retry for those commits. An asynchronous commit in Java reports a retriable error, and the next one succeeds.

**Not covered.** Tools whose client id does not begin with `adminclient-`, since not every admin client is known to retry.

**Test.** `LateCommitTest`, `LateCommitGuardTest`.
