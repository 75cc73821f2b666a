# A Kafka reader that had started over got error 44 on an old connection

**Found by** an independent model-run test of [the check for deleted logs](kafka-position-of-discarded-history.md).

**Symptom.** A reader with `assign` read a re-created log from 0 on another node. After a leader change it returned to its first connection, and stopped.

**Cause.** That connection took every offset up to its last response for a position in the deleted log.

**Fix.** If the offset is not where the connection left the deleted log, the node collects the client's
[fetch ranges](kafka-commit-refused-after-power-loss.md) in the new one. It serves the offset if they lead from 0 to exactly there.

**Still open.** A node that has stopped reports no ranges. The request then equals that of a paused reader that discarded fetched records, so it is refused.

**Test.** `DiscardedHistoryTest.servesAReaderThatReturnsAfterReadingTheNewLogOnAnotherConnection`.
