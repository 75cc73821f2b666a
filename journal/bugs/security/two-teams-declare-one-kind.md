# Two teams declared one snapshot kind

**Found by** an independent model-run test of the rights.

**How it showed.** The first to publish got the kind, and the other team restored its state.

**Cause.** Only publications were checked.

**Fix.** `SnapshotKindCheck` also refuses a registration or an opening by which one limited publisher declares the kind of another's
consumer. A user that may not publish can still restore another team's kind, and an admin can register a consumer with any kind.
The check precedes the commit, so the request carries a digest of the consumers that had the kind. If that has changed when the log applies
the request, it gets `OVERLOADED`, which is not remembered, and the client's retry is checked again.

**Test.** `AccessControlTest.deniesTheSnapshotKindOfAnotherTeamsConsumer`, `acceptsOneOfTwoTeamsThatDeclareAKindAtOnce`,
`sharesAKindBetweenItsPublisherAndUsersThatOnlyRestore`.
