# Highly compressed batches caused elections

Suspected by the author of the memory limits, from a load test; then reproduced.

- **Symptom:** 100 connections each sent five gzip batches that expand to 16 MB. The leader answered nothing for 32 s and was replaced, and
  492 of the 500 batches failed.
- **Cause:** a node decompresses each batch to validate it, on the connection's event loop. One iteration validated all that it had read.
- **Fix:** a loop validates compressed batches for 10 ms, and then serves its sockets and timers. Waiting batches keep their order within a
  connection, connections take turns, and the request quota bounds their memory. This covers native, forwarded and Kafka batches. In the
  same run, on a busy machine, all 500 were stored, the longest pause was 0.28 s, and the term did not change.
- **Cost:** a compressed batch may wait for one more iteration. A single batch is still validated in one piece. Throughput was not measured.
- **Test:** `ValidationQueueTest`.
