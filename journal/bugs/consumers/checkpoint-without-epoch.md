# A checkpoint without an epoch passed unread records silently

**Found by** an independent model-run test of the clients.

**How it showed.** A replaced HTTP reader undid a rewind, and a cut deleted 900 unread records. `consumer checkpoint` skipped a running consumer's records without a trace.

**Cause.** Both used `ANY_EPOCH`, which nothing checked or recorded.

**Fix.** `Ownership` records who reads for a consumer. A move by anyone else fences that instance and leaves a decision. An HTTP checkpoint carries the epoch of its read; for programs that give none, a read after a takeover commits how far it got. Requiring the epoch would have broken every HTTP reader. The first version kept that in the node's memory, and an independent model-run test showed that a reader behind a load balancer was then fenced for good. It also accepted the higher epoch of a deleted log. Still open: two readers that give no epoch and share an identity look alike once the second has read the same records, or if the consumer was registered anew. Refusing those would refuse every new consumer that reads with `from`.

The log's state and the request's bytes are then equal for both readers, so no rule refuses only one. The connection does not tell them apart: `curl` opens one per request, and a proxy shares one among readers. A cookie is an epoch that these programs do not return either.

**Test.** `OwnershipTest`, `RecordsTest.fencesAReaderFromBeforeARewindButNotItsSuccessor`.
