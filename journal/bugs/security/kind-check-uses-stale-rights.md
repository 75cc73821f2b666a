# The check of a snapshot kind used outdated rights

**Found by** a model that read the code; reproduced in a unit test.

**How it showed.** A node that lagged the metadata log denied a publication that an acknowledged grant allowed, and let a user declare the kind
of a team whose grants it had not read.

**Cause.** `SnapshotKindCheck` decided from the node's copy of the rights. Other denials first catch up.

**Fix.** It reads the metadata log first. Without that log's majority it follows the copy, and marks a denial as unconfirmed. A user's first
`checkpoint` grant, which subjects it to the check, still applies on arrival, as a revocation does.

**Cost.** One barrier per publication or declaration by a user with limited grants, and up to a second while the metadata log has no majority.

**Test.** `StaleRightsTest.allowsPublicationAfterGrantThatTheNodeHasNotRead`, `refusesKindOfPublisherWhoseGrantsTheNodeHasNotRead`,
`checksKindByTheStoredRightsWithoutMajority`.
