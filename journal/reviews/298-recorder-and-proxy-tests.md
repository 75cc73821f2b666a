# 298: Checks whose changes or fixes had no evidence

| Item | Run | Result |
| --- | --- | --- |
| The recorder's event for an unanswered registration ([206](206-changed-tests.md)) | `RecordingClientIT`: on real nodes with stalled flushes, a registration ends with `OUTCOME_UNKNOWN`, and commits later | Without the event, the eviction of that evictable consumer fails `DECISIONS_RECORDED` as "a protected consumer". With it, only the eviction of a protected one fails. The original history is gone, so this shows a sufficient cause, and that the change hides no such eviction |
| The exception in `EvictionsAreJustified` ([156](156-archive.md)) | It now requires a newer snapshot of the same kind | `SnapshotSpaceTest` takes that path, and passes |
| Shared reads of a cluster and its copy | The addresses were removed from `identifyClusterCopy` | `SubscriptionSharingTest.sharesNothingWithACopyOfTheClusterAtOtherAddresses` fails |
| [Paused readers of a proxy](../decisions/210-late-readers.md#paused-readers) | The cursor's copy, the shrinking of the caches and the overdraft of a current reader were removed | Both cases of `ProxyMemoryTest` fail, and `FanOutTest.readsForAReaderThatMissedAPushWhileOthersHoldTheQuota`. `PausedReadersTest` still passes, so it only guards the bound. Without the first two, so did one run of 800 MB with 480 Kafka readers that arrived gradually, at a peak of 345 MiB |
