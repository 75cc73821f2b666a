# A recovering voter never completed its copy of a snapshot

Found by an independent model-run test with 300 concurrent downloads. The voter began again at byte 0 whenever each peer had answered
`OVERLOADED`, and no client finished either. A reading of the code added that every blob began at the same peer, even a dead one.

**Cause.** Peers queued behind clients, and both discarded their progress after a refusal.

**Fix.** A peer's chunks wait only for other peers. After a refusal a fetch keeps its bytes, and a client awaits and keeps the chunks
that the replica has accepted. A fetch begins at the peer that supplied the last blob.

**Tests.** `SnapshotContentionTest`.
