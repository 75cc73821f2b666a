# 290: Restores in the campaign and the model, and what stays open

## Problem

Only scripted scenarios covered forks and restores of an archive. The main campaign cannot: its invariants allow a log one
history.

## Decision

`run-campaign --archive` is a second kind of run, with sites on separate networks and invariants on the store. It found
four bugs: [a restore to the floor](../bugs/archive/restore-at-floor-never-uploads.md),
[a retired backup](../bugs/archive/backup-of-retired-instance.md), [two writers](../bugs/archive/two-writers-start-instance.md)
and [a swept upload](../bugs/archive/backup-commits-swept-upload.md). It has no
partitioned logs or old formats, and prepares each restore in one step. `model/pins` interleaves those steps with a sweep.

At `3af0c656`, 999 of seeds 1 to 1,000 pass. Seed 833 restores the disks 6 ms after the backup, before one of three voters
has written. Only the other two look restored, so the log waits for `log trust-disks`. That is correct: the same disks
result if two voters are restored beside one that lagged, and an election would then lose acknowledged entries. The campaign
now runs that command, but only for a log of which a majority of the voters, but not all, had written since the backup.

## Left open

| Issue | Considered | Why it stays |
| --- | --- | --- |
| The pin of a restore that is killed before it creates its log | Expiring a pin that no founder has claimed, with a mark from each side | Nodes of 0.3.0 claim nothing, and a log whose nodes stay down would lose its records. That risks a loss to free space |
| A power loss that erases every marker forks the log | Addresses or paths as the identity of a host | A copy on an isolated network has the same. Continuing the instance could delete the original's objects |
| No cut frees a store that is completely full | Deleting below the floor before the cut's entry is archived | The archived state then lacks both those records and the snapshot that replaces them |
| The same pin | Letting the repeated restore remove the earlier pins of its target cluster | A copy of that cluster has the same identity, and its restored log may have yet to upload |
| A missing newest object stops the uploads | Uploading it again from the disks if the store has the last committed manifest. An earlier [attempt](../bugs/archive/damaged-last-object-stops-uploads.md) was undone | A copy in progress can have that manifest without its objects. The log would then continue in the copy, and the real store would lack records that the disks delete |

Only the undone attempt was built. `ArchiveStoreFaultsTest` runs the remedy of each issue.
