# Three gaps in the defences after a restore

**Found by** an independent model-run test of the fixes of format 4. All are open, and no fix was attempted.

| Case | Cause | Next |
| --- | --- | --- |
| A backup of format 3 is restored while one member is down. After ten minutes and a restart, a revoked user appends. `access confirm` is refused meanwhile | Until the format is raised, the [suspension](../../decisions/294-suspended-rights.md) exists only in memory, and an older restore is ignored | Store a restore that this release has seen in a file of the node |
| After such a restore, a state checkpoint and a restart, a stale Kafka fetch is served | `KafkaReads.unrecordedSuspension` is in no checkpoint | The same |

**Test.** `KafkaReadsTest` shows the second.
