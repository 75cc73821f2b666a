# An independent check of the restore detection

Real processes on one host. A reboot was a kill and the deletion of the witness directory.

## What held

| Trial | Result |
| --- | --- |
| Five nodes upgraded from 0.2.0 under load, with two power losses during the upgrade and four reboots of two to five nodes after it. One marker was stale, one damaged and one unwritable. Then a power loss with two emptied disks | No false rollback or discarded replica; all 9,882 acknowledged records in order |
| The same from 0.1.0, whose client is refused once the format is raised | The same, with 4,352 records |
| Two of three disks restored from a backup of 0.2.0, and rebooted | The log waits |
| Three founders deleted and formatted again in the same directories | A new cluster starts |
| A copy of an only founder at another address, with 12 commands and a Kafka metadata request | The original's log is unchanged. `node list` still prints the original's addresses, as unconfirmed |
| One disk restored from before its rejoin | It is copied anew, and its old files are deleted once the copy is durable |
| A read replica reboots | It serves `local` reads with a leader, and none without. On a log without a state checkpoint it also needs a leader after a plain restart, as in 0.2.0 |

## What failed

| Bug | Cause | Fix |
| --- | --- | --- |
| Two of three disks restored from a backup of 0.1.0, and rebooted, acknowledged offset 1 again | That disk has no cluster UUID, so it ignored its marker | Without a UUID, the data directory and address identify the marker, and an active replica writes one |
| A cluster with one founder never started after all data directories were deleted; under 0.2.0 it did | `format` printed "Formatted" and did nothing. Its warning went to a logger that commands do not print | The marker lists the peers, and the founder asks them like other founders. `format` says so, and has `--new-cluster` |

The first fix has a price. If 0.1.0 founds another cluster in the same directories and at the same addresses, and a node's first run of this
release follows a reboot, the stale marker shows a rollback. That node rejoins; three or four at once need `log trust-disks`.

For the second, looking for the peers' data directories was rejected: containers can share a marker directory and see no other's data.

## Changed tests

- `ReadReplicaTest.acceptsOwnDiskWhenKilledDuringVoteAfterPromotion` passed all 7 cases with its fix removed, because a read replica now writes its
  hash only after a leader has confirmed it. The replica now reboots under a leader with stalled reads, and 3 cases fail without the fix.
- `restoreBackups` erases the markers, which keeps its tests as they were, but hides the documented restore. With the markers kept, 24 of 92 cases
  fail. In those that were examined, a log waited for `log trust-disks`, a snapshot needed a position token, or the log resumed by itself with the right
  records. No test confirmed a moved log after a reboot; `resumesMovedLogByTrustAfterAllDisksAreRestoredAndRebooted` does.

Not tried on real processes: a full or read-only marker file system.
