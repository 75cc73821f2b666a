# Kafka Streams stored a retry twice

**Found by** the author of [the fix that caused it](streams-stalls-after-outage.md).

**How it showed.** Streams 4.4.0 processed a record once, and the log had it twice. The former leader's response was delayed, and the new leader refused the next batch as oversized.

**Cause.** After a permanent error, kafka-clients renumbers all unanswered batches of that partition in a new epoch. Any new epoch of Streams is accepted, since it repeats records on purpose.

**Fix.** A timeout renumbers nothing (`TransactionManager.maybeResolveSequences` waits for all batches), so the listener decides when that happens. `RenumberingGuard` answers the first attempt with a retriable
error. The client retries a batch only when it is the oldest unanswered one, and later ones cannot be stored behind its gap, so the retry gets the permanent error. If the refused batch itself is stored, as after
a revocation, error 31 ends the producer.

**Cost.** A permanent error reaches Streams one backoff later. Until the cluster has format 4, an older node may have sent that error, so a doubtful epoch is refused, which ends the thread.

**Test.** `StreamsProducerTest`.
