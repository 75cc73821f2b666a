# Session ids repeated after a restore, and acknowledged records were never stored

Found by an independent model-run test of backup and restore, with producers that kept running.

**Cause.** A session's id is the index of its entry, which repeats after a restore. An old producer appended under a new
producer's id, whose own batches were then acknowledged as duplicates.

**Fix.** The session's random token, which the log already stored, goes back to the client and with every append. The leader
refuses an append with another token as `SESSION_EXPIRED`, and ignores such a close. No format changes.

**Cost.** 8 bytes per batch. Clients of release 0.1.0 send no token, so restart them with a restore.

**Test.** `IdentityTest.refusesSessionWhoseIdWasIssuedAgainAfterRestore`.
