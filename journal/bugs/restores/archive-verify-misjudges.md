# `archive verify` passed a broken archive, and failed intact ones

**Found by** an independent model-run test of the archive.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A copy without one partition passed, and could not be restored | Each manifest was checked alone | `ArchiveAudit` requires every partition's log id |
| `CORRUPT_DATA` during a cut, from `read` too | The manifest was read once, at the start | After a missing object it reads the newest manifest, and repeats up to ten times. `read` reports `BELOW_FLOOR` |
| `CORRUPT_DATA` for ever after a drill | The drill's manifest refers to expired objects | It is skipped if its pin is gone and its source's floor is higher. Naming it with `--instance` still fails |
| "has no log" for a partitioned log | Only the exact name was looked up | `verify` covers all partitions, and `read` takes `--partition` |
| One damaged log hid all later ones, in `cluster restore` too | The first exception ended the command | `DamagedLogs` collects them, and the command fails at the end |

**Test.** `ArchiveAuditTest`, `DamagedArchiveIT`.
