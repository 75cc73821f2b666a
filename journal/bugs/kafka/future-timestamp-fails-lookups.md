# One cut record with a future timestamp failed all lookups by time

**Found by** an independent model-run test of the Kafka clients.

**Cause.** That record is the first match of every earlier time, and a lookup fails if its match was cut. The index holds a running maximum, so it locates nothing behind it.

**Fix.** A cut record is ignored if it was appended before the requested time, and its timestamp is over an hour after it (`FutureTimestamps`). The lookup then scans, and remembers the highest timestamp of
each 4 MiB. No format changes, so it also works for records that earlier releases stored.

**Cost.** On such a log, the first lookup after a start reads the stored records up to its answer. Deleted records whose producer's clock was slightly ahead are then judged by their append time too.

**Test.** `TimestampLookupTest.ignoresACutRecordWithAFutureTimestamp`.
