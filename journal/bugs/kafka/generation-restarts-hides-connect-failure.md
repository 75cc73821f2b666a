# Connect reported a failed task as running

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** After one change of coordinator, the status of a task that had failed to start stayed RUNNING on a dead worker.

**Cause.** Each coordinator counted generations from 1, and Connect keeps the status with the higher generation.

**Fix.** A generation starts from the time in seconds, or from the highest that a former member reports.

**Cost.** None.

**Test.** `ReplacedGroupTest`.
