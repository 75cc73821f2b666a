# Records with acks=0 were reordered after a pause of their node

**Found by** an independent model-run test of the Kafka clients.

**How it showed.** Older records were stored after thousands of newer ones of the same producer.

**Cause.** The client timed out and continued at the new leader. The resumed node then forwarded the requests that had waited in the old connection.

**Fix.** `StallDetector` tells that the node has not run for three quarters of the request timeout, between 1 and 5 s. The listener then drops those requests and closes the connection.

**Cost.** Such a pause loses the open records also if the client has waited.

**Test.** `StallDetectorTest`, `ForwardingTest.dropsTheAcksZeroBatchThatHasWaitedForAStalledNode`.
