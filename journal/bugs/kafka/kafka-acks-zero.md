# Kafka records with acks=0 were discarded

**Found by** an independent model-run test of the Kafka clients.

**Symptom.** A producer with `acks=0`, the default of kafka-go, reported success on a healthy cluster, and nothing was stored.

**Cause.** The listener refused `acks=0` by closing the connection, which such a client does not notice.

**Fix.** The connection numbers these batches under a producer id of its own, so the log keeps their order while the listener
retries those refused as overloaded. Requests that were received before the client closed are still completed. Any other refusal
closes the connection, as in Kafka. Forwarding to a new leader was rejected, because the client may already be sending there.

**Cost.** Each such connection takes a producer slot of the log. `allow-non-idempotent` is not required, since nothing is stored
twice.

**Test.** `ProduceTest.storesTheBatchesOfAcksZeroInOrderAlsoAfterTheClientHasClosed`.
