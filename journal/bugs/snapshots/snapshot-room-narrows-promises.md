# Room for snapshots came at the cost of records and older snapshots

**Found by** comparing earlier fixes with the promises. A log with a declared kind refused appends at 70% on empty disks, and still had no room for a second kind's first
snapshot, or for a larger replacement after `max-bytes` was lowered. Snapshots at a checkpoint were removed at 90%, and older ones for uploads that fitted.

**Cause.** All room had to come from the log's own budget, so it was kept or made in advance.

**Fix.** The controller grants an upload for which the floor waits space beyond `max-bytes`, if no other log is cut for that. It tells a log to reserve 25% only while there is no such
space. The leader removes older snapshots after an upload has begun, and only as far as that exceeds 99%.

**Not fixable.** On disks without spare room, 95% of records and a snapshot of 25% do not fit. There the reserve stays, since the log could not be freed by a stored snapshot otherwise.
Reserving for two kinds would refuse appends at 45%. Other logs can also take the spare room after the log has passed 70%; the limit of 4% then applies, as in 0.1.0.

**Failed attempt.** Letting only a kind that holds the floor displace a snapshot at a checkpoint. `FullLogTest.everyAcceptedSetOfSnapshotsCanBeReplacedSoThatAppendsResume` then had a replacement refused.

**Cost.** A log can exceed `max-bytes` by its snapshots until its consumers permit the cut. Such an upload waits up to 3 s for the controller. A kept snapshot counts toward evictions.
`SetBudget`, `Usage` and the retention state have new fields in format 2.

**Tests.** `SnapshotSpaceTest`, and `FullLogTest.fullLogKeepsTheSnapshotAtTheCheckpointOfAConsumerOfAnotherKind`.
