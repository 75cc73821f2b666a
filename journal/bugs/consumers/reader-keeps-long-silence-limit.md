# A reader left a silent replica later after each fault

**Found by** a model's search for the cause of an HTTP reader's [pause of 7 s](../../reviews/99-final-check.md). That it was this cause is not proved.

**How it showed.** In a unit test, a reader that had lost a replica while it waited for a backlog needed 1.5 s instead of 750 ms for
every later failover. Each such loss doubled that, up to 24 s.

**Cause.** The limit is raised so that a slow link can deliver a backlog, and was never lowered.

**Fix.** It is reset when the reader has caught up.

**Test.** `AsyncSubscriptionTest.movesAfter750MillisAgainOnceTheBacklogThatRaisedItsSilenceLimitIsRead`.
