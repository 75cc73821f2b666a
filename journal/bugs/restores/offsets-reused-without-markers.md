# Restores that still reuse offsets

**Open, except the first case. Found by** an independent model-run test of [lost ranges](../../decisions/440-lost-ranges.md).

| Case | Cause | State |
| --- | --- | --- |
| A deleted log is restored in a new cluster, and a later log of its name had no archive | The restore continued at the deleted log's end | Fixed: only the cluster that deleted it does that. `restored-deleted-log-reuses-offsets` |
| Disks are restored after a log's deletion | The deletion removes its markers, so the restore looks like a power loss | Open. The metadata log's marker shows that restore, and could announce a loss in every log |
| A log that was created after a disk backup is created again | The restored catalog has never known the name | Open. After a known restore of the catalog, new logs could start on the schedule |
| `cluster restore` finds all archived logs present | It takes the lost clusters' ids only from the logs that it restores | Open. The restore points of the present logs name them too |
| A site is restored that had reserved the end of a name without an archive | `SiteCatalog` lists only existing logs | Open. It should hold the catalog's ends of names |

The simulator also found that two histories which start in the same millisecond get the same offsets. Both keep running, which the
guarantee excludes, so the campaign now separates an archive restore from a disk restore.
