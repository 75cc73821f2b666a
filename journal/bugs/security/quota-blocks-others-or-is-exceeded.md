# A quota blocked other users, was exceeded, or timed out appends

**Found by** an independent model-run test of the quotas.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Delayed HTTP appends of one user gave all others `OVERLOADED` for an hour | They could fill the shared request memory | Several requests of a user with a quota get no more than remains free | `MemoryBudgetTest` |
| A reader of 64 partitions got minutes of its quota at once | Each subscription kept a little credit, which lets a batch pass | Beyond a debt of 0.2 s all of them lose their credit, and resume one at a time | `QuotaTest.sendsOneLargeBatchAtOnceToManyIdleSubscriptions` |
| Each forwarded Kafka fetch got 8 MiB whatever the quota | `ForwardedSubscription` ignored the credit | Under a quota it admits records only with credit, and resubscribes when that returns | `ForwardedQuotaTest` |
| An append with a timeout of 800 ms failed during a delay | Up to a second could pass between notices | A wait wakes when the next notice is due | `QuotaTest.extendsTimeoutBelowOneSecondDuringEveryDelay` |

**Cost.** A user with a quota has half of a node's HTTP memory.
