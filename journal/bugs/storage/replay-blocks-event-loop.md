# Replaying commands blocked an event loop

**Found by** an independent model-run test of retention.

**How it showed.** With 1,000 consumers and 800 snapshots in one log, a command took about 27 ms on every replica. A restarted node
replayed 2,000 of them for 26 s, and its other logs lost their leader.

**Cause.** The search for obsolete snapshots scanned all consumers, and summed all sizes, for each snapshot.

**Fix.** Consumers are grouped by checkpoint once, and the sum stops mattering as soon as it is within the budget. The result is the same, so
no format changes.

**Test.** `SnapshotCatalogTest`, which counts the visits.
