# An expired acks=0 producer lost records

Found by an independent model-run test of the Kafka fixes.

- **Symptom:** after 4,096 other producers had written, an idle `acks=0` connection's next records were not stored.
- **Cause:** the listener kept one producer id per connection and log, and treated its expiry as final.
- **Fix:** it numbers the pending batches under a new id, and sends each refused one again. That delays them by 10 ms.
- **Test:** `ProduceTest.storesTheBatchesOfAnExpiredAcksZeroProducer`.
