# Concurrent lookups by time deposed the leader

**Found by** an independent model-run test of the clients.

**Symptom.** 120 Kafka consumers looked up a time within one gzip batch of 16 MB. The leader stalled and was replaced.

**Cause.** Each scan had its own time slice, so one iteration of the event loop decompressed the batch once for every connection.

**Fix.** Scans take turns in the loop's `DecompressionScheduler`, as the validation of appended batches does.

**Test.** `BatchScanTest`.
