# A Kafka fetch of many small entries closed its connection

**Found by** an independent model-run test of the [bound on unread responses](unread-responses-exhaust-memory.md). A consumer with a large `fetch.min.bytes` was
disconnected at every fetch, and read none of 112,000 records.

**Cause.** Each entry is a buffer, and each buffer counted 512 bytes beyond its size, so one response exceeded the node's budget before it was sent.

**Fix.** A response counts at most two buffers. The others are views of records, which the quota for reads has already admitted.

**Test.** `ResponseBudgetTest.chargesAResponseOfManyRecordBuffersAsOneOfFewBuffers`.
