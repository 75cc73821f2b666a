# One team could publish another's snapshot kind

**Found by** an independent model-run test of the rights.

**How it showed.** The other team's projection restored it, and a cut removed its own.

**Cause.** The right `snapshot` covered every kind.

**Fix.** `SnapshotKindCheck` refuses a kind that a consumer outside the user's `checkpoint` grants declares, unless the user published its newest snapshot. Binding every kind to its first publisher was rejected: it would lock out dedicated snapshot jobs after one manual publication.

**Test.** `AccessControlTest.deniesTheSnapshotKindOfAnotherTeamsConsumer`.
