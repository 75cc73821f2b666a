# Losing a grant let a user replace another team's snapshot

**Found by** an independent model-run test of the rights.

**How it showed.** A user with `snapshot` was refused another team's kind until its `checkpoint` grant was revoked. Its snapshot
was then accepted, and the owner's projection computed a wrong sum.

**Cause.** `SnapshotKindCheck` applied only to users with some `checkpoint` grant. Likewise, a team whose grants were revoked
no longer kept another from declaring its kind.

**Fix.** The check applies to every publisher that is neither an admin nor allowed to checkpoint all consumers. A declaration is also
refused if another such user has published the kind, whatever its present grants.

A second model-run test showed that a user who had published a kind as an admin owned it once that right was revoked. A past publisher now owns a kind only
if it may checkpoint one of its consumers, or none of their users may publish. In those two cases a former admin still keeps it, since a snapshot does not record its publisher's rights.

**Cost.** A job with only `snapshot` keeps the kinds that it published last, unless their consumers' users may publish too. Then, and to begin a kind that a consumer already declares, it needs `checkpoint`
for that consumer. Each of its publications passes one barrier of the metadata log.

**Test.** `AccessControlTest.opensNoSnapshotKindByRevocation`, `keepsKindOfPublisherWithoutConsumers`, `leavesNoSnapshotKindToFormerAdmin`.
