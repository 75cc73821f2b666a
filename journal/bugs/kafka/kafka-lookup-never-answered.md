# A Kafka lookup by time was never answered if a batch could not be decoded

**Found by** a model-run review of `BatchScan`. It was shown in a unit test only.

**Cause.** An exception of the visitor, as on a node that cannot load a compression library, left the scan incomplete. That blocked the
lookup's connection, and kept the scan's buffers.

**Fix.** The scan ends with a failure, which the client gets as an error.

**Test.** `BatchScanTest.completesWithAFailureIfTheVisitorCannotDecodeABatch`.
