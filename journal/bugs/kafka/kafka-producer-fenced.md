# Kafka producers were fenced in ordinary use

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A producer failed on all logs after one oversized record, after 4,096 other producers had used a log that it had
never written to, and after the late retry of a stored batch.

**Cause.** Every new epoch was refused, because librdkafka sends stored records again under it. Only the highest expired id of a
block was kept. A retry older than five batches was called invalid.

**Fix.** A new epoch is accepted when its first record cannot be a stored one: it is newer than all of them, or its connection
acknowledged them all. The log keeps the gaps between expired ids, and lets an expired producer continue by the same rule of
timestamps. An old retry gets `DUPLICATE_SEQUENCE_NUMBER`, which clients report as a success.

**Cost.** 12 bytes of state per producer, and up to 4,096 gaps per log. New epochs need format 2. A producer whose timestamps do
not increase is still fenced if it raises its epoch on a new connection.

**Test.** The tests of epochs and retries in `ProduceTest`, and `ProducerTableTest.admitsTheFirstBatchOfAnIdBelowExpiredOnes`.
