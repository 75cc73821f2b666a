# A token within the restored records got `HISTORY_DIVERGED`

**Found by** an independent model-run test of the operator's tools. A reader took five records, kept their token, and was refused after `log restore --to 10`.

**Cause.** One poll merged the messages of two leaderships, and had the token of the later one. The command line and HTTP print it with each record, and the restore
had discarded that leadership.

**Fix.** A poll ends where the leader epoch changes.

**Cost.** One more poll per change of leader.

**Test.** `ChunkQueueTest`, which failed before.
