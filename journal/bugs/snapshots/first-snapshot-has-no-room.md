# A full log had no room for its first snapshot

**Found by** an independent model-run test of retention. At 95%, a first snapshot above 4% of the budget was refused, so appends stayed refused.

**Cause.** The room for one more upload was that of the largest snapshot so far. No record may be deleted before the snapshot has committed, so the
room has to be kept in advance.

**Fix.** A log that declares a kind and has no snapshot keeps 25% of its budget. It can neither cut nor evict in that state, so only the refusal comes sooner.

A refusing log also dropped all older snapshots at the next upload. It now drops only those that would take it beyond 97%. Keeping all would need room for every
kind's next snapshots in advance, which would evict consumers sooner in order to keep redundant snapshots; that was rejected.

**Open.** Logs without a declared kind, and a new kind in a log that has snapshots. Reserving there would take a quarter from every log, or stop a healthy log
when a consumer registers.

**Cost.** Such a log refuses appends at 70% of its budget in records.

**Tests.** `FullLogTest.fullLogAcceptsTheFirstSnapshotOfADeclaredKind` and `fullLogKeepsOlderSnapshotsThatLeaveRoomForTheUpload`.

[A later fix](snapshot-room-narrows-promises.md) limits these costs to uploads that have no other room.
