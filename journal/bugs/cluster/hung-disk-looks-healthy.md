# A voter with a hung disk counted as healthy and as current

Found by an independent model-run test of the operator's tools. With three hung disks a log committed nothing while the metrics showed
five healthy voters. `node ok-to-stop` approved a stop that halted a log.

**Cause.** A replica answers heartbeats without its disk. The stop check compared offsets, which entries without records do not move.

**Fix.** A voter that has waited 5 s for a flush is not healthy, so the existing alerts fire, and its own status says so,
which fails `/ready`. A replica's status includes its durable
and commit indexes, and `ok-to-stop` and `wait-ready` compare those too.

**Tests.** `DiskStallTest.countsNoVoterWithHungDiskAsHealthy`, `NodeChecksTest.voterIsNotCurrentWhileItLacksEntriesWithoutRecords`.
