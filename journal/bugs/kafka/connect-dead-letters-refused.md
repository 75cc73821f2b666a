# A Connect sink's dead letter queue lost every record

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** With `errors.tolerance=all`, three malformed records reached neither the sink nor the queue. The task kept running, and its checkpoint passed them.

**Cause.** Connect writes the queue with `enable.idempotence=false`. The listener refused each batch with error 87, which Connect only logs.

**Fix.** A producer whose client id begins with `connector-dlq-producer-` is numbered by the listener, like one with `acks=0`.

**Rejected, not built.** A refusal that stops the task. Only its admin client's requests can fail the task, and those precede the producer, so they do not show whether it is idempotent.

**Cost.** A retry of that producer can store a dead letter twice.

**Test.** `NonIdempotentProducerTest.storesTheRecordsOfConnectAlsoAfterARefusedOne`.
