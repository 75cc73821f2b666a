# Plain use stopped a log or a replica

Four faults of 0.2.0 needed no failure at all. Each has a test that failed before its fix.

## Unchanged checkpoints filled an idle log

Kafka's automatic commits repeat their offset every five seconds, and each was an entry. 40 groups took a log of two records to
`DISK_FULL`. The native client skips such checkpoints, so the simulator had never sent one.

| Option | Result |
| --- | --- |
| Skip the commit in the Kafka listener | Rejected by reading: the commit is also how a group learns that it is fenced, and HTTP would keep the fault |
| Answer from the leader's applied state | Wrong behind an uncommitted higher checkpoint, and on a deposed leader. `UnchangedCheckpointTest` has both |
| Answer after the earlier entries and a read barrier (chosen) | No entry and no flush. The test for "unchanged" runs the real apply code, so it cannot drift from it |

Only a checkpoint with an epoch takes that path. No entry remembers its token, so a late copy of one without an epoch could undo a rewind.

Checkpoints that advance by one record were reported to take a log of 4 MiB to 9.9 MiB, because a holder's were always accepted. Beyond
the whole budget, one must now cover half of the rest of the holder's segment, so the excess is logarithmic in the records.
My first threshold was 100% alone. `RetentionPlannerTest` showed that it left the holders of a 4 MiB log no reserve at all.

**Not built: deleting segments without records behind a retained record.** I first guessed that the planner failed to cut them. It does
cut them once the floor is at the end: with the snapshot at offset 2 of 2, 0.2.0 used 695,511 bytes after 26,000 commits. With one record
retained, they are the middle of the Raft log. A hole there needs a second kind of snapshot install that keeps the prefix, and changes
repair, the scrub and all byte accounting, which subtracts positions. Shared segments would give that index for free; revisit it then.

No cut can free them. A replica's log is one run of consecutive indexes, which log matching relies on, so a cut removes a prefix. A prefix that holds
these commands also holds the record before them, and that record is at or above the floor. `CommandSegmentsTest` shows that a cut passes every command
segment before the first retained record, and keeps this limit as a known issue.

## An upgraded follower caught up at about 50 entries/s

A follower above its budget drops records while it holds committed entries that it has not applied, since those may move the floor.
Entries are applied only after the whole message, so that was true from the second entry of every message on. It now applies them on the
spot and asks again. Waiting only for unapplied control entries would have been slow again with 120 checkpointing readers.

## A read replica refused a checkpoint over 128 KiB

The request limit exempted only the voters' message. The simulator decoded every frame without the limit; it now applies the same one as a
real listener, so any other message that outgrows it fails a run. Node heartbeats and log reports already had their own bounds.

## Every idle replica woke ten times a second

One service inherited `hasPendingWork() == true`. The method has no default now, and `IdleLogTest` counts the steps of 20 idle logs.

The lead that a drained node asks an unreachable leader for the leadership was right, and is fixed.
