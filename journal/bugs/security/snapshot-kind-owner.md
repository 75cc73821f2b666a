# One team could publish another's snapshot kind

**Found by** an independent model-run test of the rights.

**How it showed.** The other team's projection restored it, and a cut removed its own.

**Cause.** The right `snapshot` covered every kind.

**Fix.** `SnapshotKindCheck` refuses a kind that a consumer outside the user's `checkpoint` grants declares, unless the kind is the user's own. The first version went by the newest snapshot alone, and an independent model-run test locked a team out with one snapshot by an admin; now only users with limited grants count. Of two teams that choose one name, the first to publish still gets the kind. Binding every kind to its first publisher was rejected: it would lock out dedicated snapshot jobs after one manual publication.

**Test.** `AccessControlTest.deniesTheSnapshotKindOfAnotherTeamsConsumer`.
