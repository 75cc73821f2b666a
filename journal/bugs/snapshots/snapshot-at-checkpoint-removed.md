# A snapshot at a consumer's checkpoint was removed

**Found by** comparing the guarantees with the retention guide. Both said that a snapshot at a registered checkpoint stays, but it did so only if the consumer declared its kind or none.

**Fix.** In format 2, one of another kind no longer counts toward `snapshots-per-kind`, or toward the limit of 25%. The leader removes it only at 90%, before it would evict or refuse. Both pages now give the same rules.

**Failed attempt.** Keeping it unconditionally. Projections that have published at one offset then keep each other's old snapshots, and a full log has no room for
the last one's replacement, so its appends stay refused. `FullLogTest.everyAcceptedSetOfSnapshotsCanBeReplacedSoThatAppendsResume` failed at its first seed.
So such a snapshot, from which that consumer does not restore, is still removed when space is short.

**Test.** `FullLogTest.snapshotAtTheCheckpointOfAConsumerOfAnotherKindIsKept` and `...IsKeptBeyondAQuarterOfTheBudget`.

[A later fix](snapshot-room-narrows-promises.md) limits these costs to uploads that have no other room.
