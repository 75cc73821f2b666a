# A reader of many partitions burst past its quota

**Found by** an independent model-run test of quotas.

**How it showed.** One batch of each of 64 partitions passed at once, which was up to two minutes of the quota.

**Cause.** Any credit lets a whole batch pass. The credit of the user's other subscriptions was withdrawn only in later tasks, behind their queued records.

**Fix.** The source asks `ReadMeter` before each message. That checks the user's debt and charges the message in one step.

**Cost.** A refused read is repeated.

**Test.** `QuotaTest.sendsOneOfManyLargeBatchesThatBecomeVisibleTogether`, and the script `partitioned-read-bursts-past-quota`.
