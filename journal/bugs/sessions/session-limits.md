# A crash-looping producer harmed the sessions of others

**Found by** an independent model-run test of the clients.

**How it showed.** Reopening one name 4,100 times expired a healthy anonymous session, and 16,384 generated names blocked every new one for good.

**Cause.** Replaced and anonymous sessions shared one limit, and no name was ever removed.

**Fix.** Each kind has its own limit. At the limit of names, the oldest that is closed and has no number is removed, which no client can observe. Names with a number, or whose holder crashed, still count for good: forgetting them would break exactly-once replay or fence a live producer. Any name can be opened again at any time, and must then return its exact last number, so the state grows with the names. It is copied whole in one frame, so it needs a limit; a higher one only moves the refusal. Only an operator could declare a name unused, and there is no such command.

**Test.** `SessionTableTest.reopeningOneNameExpiresNoAnonymousSession` and `closedNamesWithoutANumberMakeRoomForNewOnes`.
