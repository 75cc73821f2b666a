# A checkpoint without an epoch passed unread records silently

**Found by** an independent model-run test of the clients.

**How it showed.** A replaced HTTP reader undid a rewind, and a cut deleted 900 unread records. `consumer checkpoint` skipped a running consumer's records without a trace.

**Cause.** Both used `ANY_EPOCH`, which nothing checked or recorded.

**Fix.** `Ownership` records who reads for a consumer. A move by anyone else fences that instance and leaves a decision. An HTTP checkpoint carries the epoch of its read; for programs that give none, the node remembers it. Requiring the epoch would have broken every HTTP reader. Two readers that give no epoch, and share an identity and a node, still look alike.

**Test.** `OwnershipTest`, `RecordsTest.fencesAReaderFromBeforeARewindButNotItsSuccessor`.
