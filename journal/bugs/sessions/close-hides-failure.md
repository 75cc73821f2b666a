# `close()` hid failed records

**Found by** an independent model-run test of the clients.

**How it showed.** A try-with-resources block ended normally with 10 of 1,000 records stored.

**Cause.** `close` looked only at records that were unfinished at the call.

**Fix.** It fails like `flush`, unless `flush` has already thrown the failure.

**Test.** `AsyncSessionTest.closeReportsARecordThatFailedEarlier`.
