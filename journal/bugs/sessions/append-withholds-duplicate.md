# `append` printed no result for a repeated line until more input arrived

**Found by** an independent model-run test of the clients.

**How it showed.** A producer that waits for each result restarted within a merged run, and waited forever.

**Cause.** The [backward search](true-retries-refused.md) collected lines up to the end of the run.

**Fix.** `append` searches for the collected lines once its input has been idle for 10 ms, or for as long as the last search took. Searching
before every read would pass over the run once per pipe buffer. Lines whose records are deleted or may not be read still wait for the end of
their run, since only its digest confirms them.

**Test.** `MergedRunsTest.confirmsEachRecordWithoutLaterInput` covers the early search. The idle timeout was checked only on real processes.
