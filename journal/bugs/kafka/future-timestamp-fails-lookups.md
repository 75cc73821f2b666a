# One cut record with a future timestamp failed all lookups by time

**Found by** an independent model-run test of the Kafka clients.

**Cause.** That record is the first match of every earlier time, and a lookup fails if its match was cut. The index holds a running maximum, so it locates nothing behind it.

**Fix.** A cut record is ignored if it was appended before the requested time, and its timestamp is over an hour after it (`FutureTimestamps`). The lookup then scans, and remembers the highest timestamp of
each 4 MiB.

**Cost.** On such a log, the first lookup after a start reads the stored records up to its answer. The first version [skipped other deleted matches](future-timestamp-hides-cut-match.md).

**Test.** `TimestampLookupTest.ignoresACutRecordWithAFutureTimestamp`.
