# A rolling upgrade forked the chain of decisions, and exports of 0.3.0 counted as corrupt

**Found by** an independent model-run test of recorded histories, before the release. After an upgrade, replicas recorded the expiry of decision pages under
different ids, so an export failed `retention verify`. That command also rejected every export of 0.3.0 that named a snapshot.

**Cause.** The [fix for a former admin](../security/former-admin-keeps-snapshot-kind.md) added a field to `SnapshotInfo`, which is part of each decision. The encoded size of a
page is replicated state, so the releases counted different bytes. The field was also exported, but not hashed.

**Fix.** `SnapshotInfo` is as in 0.3.0 again. The mark is a list of ids in the snapshot catalog, which only `SnapshotList` reports.

**Cost.** None.

**Test.** `DecisionFileTest` holds an export and the encoded size that 0.3.0 produced. Both of its cases failed before.
