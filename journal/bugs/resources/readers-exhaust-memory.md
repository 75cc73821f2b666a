# Slow readers ended nodes

- **Found by:** model-run tests of the Kafka, HTTP and Java readers
- **How it showed:** 100 Kafka consumers, 120 HTTP readers of 16 MiB records, or one paused client of 360 logs ran a
  node out of memory. The readers moved on and ended the next.
- **Cause:** Every bound was per reader. An HTTP read reserved 1 MiB, but held a whole record several times.
- **Fix:** A subscription reserves from a quota of the node before it reads or pushes, and the reservation ends with the
  last reference to the buffer, in a socket queue or a Kafka fetch buffer. HTTP reads reserve the received batch, and
  the heap that a measuring pass finds. Readers wait in order; stalled ones are disconnected while others wait. Refusing
  HTTP readers at the limit was rejected, because ordinary readers would get 503.
- **Cost:** Two locked updates and a buffer view per message. An HTTP read parses and decompresses each batch twice, and
  under contention receives it twice.
- **Test:** `MemoryQuotaTest`, `NodeMemoryTest.delaysReadersButNotAppendsWhileTheReadQuotaIsUsed`,
  `RecordsTest.delaysAReadUntilItsRecordsHaveMemory`
