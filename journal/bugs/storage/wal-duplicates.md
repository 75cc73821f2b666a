# Duplicates in the write-ahead log hid durable entries

Found by an independent model-run test of storage. Two replicas reopened after a full disk and cut a damaged entry. After their
next crash they lacked entries that they had reported as durable, and an acknowledged record was lost.

**Cause.** Recovery started a new epoch only if unreleased entries did not continue the log. Within one process the cut entries
had been released, so the epoch stayed, they were logged again, and the next replay ended at the second copy. The mode of
`shared-flush` only decides how often entries take that path.

**Fix.** The write-ahead log remembers the highest index per log and epoch, and recovery starts a new epoch whenever the log ends
below it. Replay also lets a later record replace earlier ones from its index on, for files that the release wrote.

**Tests.** `WriteAheadLogTest.recoversEntriesThatWereLoggedAgainAfterReopeningCutDamage`, `WalReplayTest`,
`AutoSharedFlushTest`.
