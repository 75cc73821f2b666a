# HTTP 413 followed a stored prefix

**Found by** an independent model-run test of the clients.

**How it showed.** After `max-record-bytes` was lowered, 2,881 records were stored and the answer promised that none was.

**Cause.** The pooled session had the old limit. Asking for the limit first would leave the same race.

**Fix.** A failure after a stored record has status 409, with `line`.

**Test.** `RecordsTest.answersNo413AfterAPrefixWasStored`.
