# The retry of a numbered HTTP append denied a stored record

**Found by** an independent model-run test of the clients. The first attempt waited in a paused node, continued after the retry had opened the session, and stored the record. The retry
got status 409 with `definitely_absent`.

**Cause.** Only a session that an earlier request had opened was thought to be at risk from another attempt.

**Fix.** Every fenced numbered append ends with `OUTCOME_UNKNOWN`, whose repetition is answered as a duplicate.

**Test.** `StaleRequestTest.fencedAppendIsNeverReportedAsAbsent`.
