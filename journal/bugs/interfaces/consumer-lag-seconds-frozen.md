# A stopped consumer's lag in seconds stayed near 0

**Found by** an independent model-run test of monitoring: with 1,000 unread records that were 30 s old, the metric was
near 0, so its alert could not fire.

**Cause.** The lag ended at the last entry and not at the present, and the record's time was interpolated by offset over a
whole segment, which assumes a constant append rate.

**Fix.** Queries measure up to the present. `AppendTimes` keeps the times of applied records in spans that widen with
their age. For a checkpoint from before the replica's start, the first query still interpolates, and makes
`AppendTimeLoader` read the entry. Nothing of this is replicated, so applying an entry is unchanged.

**Cost.** A few hundred small objects per busy replica, and after a restart one disk read per old checkpoint.

**Tests.** `RetentionAdviceTest.lagOfAStoppedConsumerGrowsWhileTheLogIsIdle`,
`lagIsTheAgeOfTheRecordWhateverTheAppendRate` and `AppendTimesTest`. The read after a restart was checked on a real node.
