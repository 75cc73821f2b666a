# After a power loss, a leader's return refused all commits of a Kafka reader

**Found by** an independent model-run test of [the fetch ranges](kafka-commit-refused-after-power-loss.md).

**Symptom.** Leadership moved away and back before the reader's next commit. It had read every record, but each commit got error 44.

**Cause.** The reader extended its first connection's range past the start of the second one, which then looked like another reader's start.

**Fix.** Such a range refuses a commit only if it has records and reaches the committed offset, or was beyond the end.

**Test.** `FetchRangeTest.followsAReaderThatReturnsToAnEarlierConnection`.
