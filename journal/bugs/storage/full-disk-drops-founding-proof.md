# A voter whose disk was full while a log was created did not count afterwards

**Found by** an independent model-run test of full disks.

**How it showed.** With one of three nodes down, the new log elected no leader after the space was freed, and its error
suggested `trust-disks`.

**Cause.** `LogReplica` retried a failed opening without the proof that the log was created for this process.

**Fix.** The proof lasts until the replica's first run. A retry reuses the files that an earlier attempt has created.

**Test.** `NodeFileRetryTest.voterFoundsALogOnceItsFullDiskHasRoomAgain`.
