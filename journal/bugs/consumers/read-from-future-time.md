# A read from a future time returned earlier records

**Found by** an independent model-run test of the clients: `read --from-time` an hour ahead with `--follow` printed
every new record at once.

**Cause.** The lookup answers with the end of the log when no record has reached the time, and the reader delivered
whatever followed that offset. Records appended between the lookup and the subscription did the same without `--follow`.

**Fix.** Received records carry no append time, so the reader withholds each run of them until another lookup shows
whether it is before the time (`StartTimeSearch`). The command line and HTTP use that reader, and it needs nothing new
from a node. Polling the lookup before subscribing was rejected: it keeps an idle log awake and delays the first record.

**Cost.** One more query when such a reader opens. Until its time comes, it receives and discards the log's records.

**Test.** `RecordsTest.readerFromAFutureTimeStartsAtTheFirstRecordAppendedAfterIt`.
