# Cutting, evicting and refusing

## Problem

At 95% of its budget a log has three possible answers to an append: a cut is about to make room, an eviction is, or
nothing will. Only the last is a refusal, and no refusal may lack a decision record.

## Options

The first two were rejected on paper.

| Option | Finding |
| --- | --- |
| Fail with `DISK_FULL` whenever the use exceeds 95% | A log of 4 MiB at 50 MB/s goes from 60% to 95% in 30 ms, so it would refuse although nothing holds it |
| Evict down to `retain-bytes` | Evicts a consumer at 65% lag together with the dead one at 90% |
| Chosen | Answer with the retriable `OVERLOADED` until a cut, an eviction or a refusal has committed. Plan at every segment start and command. Evict to the lowest floor that gives relief, and check the plan again when it is applied |

## What failed

- A batch larger than the budget got `OVERLOADED` forever, because "a cut is possible" did not ask whether the batch
  would then fit. A unit test found it.
- A refusal started and ended twice for one batch, and the entry that ended a refusal could start the next. The end now
  needs room for the waiting batch and 1 KiB. The property test's model client retried once; sealing an archive can
  legitimately make a second retry necessary, so it now retries twice.
- **A budget does not bound the disk.** On ext4 file systems of 256 MiB, a replica that was killed at 95% and restarted
  after a cut and 100 MiB of appends did not become active within 60 s. The node logs of that run were not kept; the
  simulator reproduced a full disk in the same schedule. The leader streams the records that follow a cut faster than
  the follower applies the cut and deletes. Now a replica over its budget drops records while it has entries to apply or
  files to delete. The first version rejected the following messages, so the leader resent 8 MiB per round trip: 121 s of
  simulator time against 5.6 s once the follower stays silent.
- An upload of 6 MiB at 95% failed on the same file systems. ext4 reserved 2.3% even with `-m 0`, and the capacity had
  been taken from the total size.

## Decision archives

Keeping every record forever fills any budget: a log of 4 MiB writes a record per 128 KiB. Archives have a fixed count of
32 records, so the state holds only an index range, and they expire at a size limit with a record that says so. A
majority round for each archive was planned and dropped: every replica writes the archive from its own state, ordered
before its next checkpoint.
