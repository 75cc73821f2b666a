# A connection of kafka-clients was taken for another client's

**Found by** an independent model-run test of the promises under faults.

**How it showed.** After a rewind, a few Java members got the refusal that is meant for clients that join in the background.

**Cause.** The listener advertised ApiVersions up to version 2, and learned the software from the refused first request. After a change of coordinator, a trace showed connections of kafka-clients 4.4.0 that began with version 2 at once, which names none.

**Fix.** The listener serves version 3, so every request of that client has the name.

**Cost.** None.

**Test.** `WireFormatTest` covers version 3. The race was run only with real processes.
