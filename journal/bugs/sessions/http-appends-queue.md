# HTTP appends waited for each other during an outage

**Found by** an independent model-run test of the clients.

**How it showed.** Concurrent requests were answered after 10, 20 and 30 s, and abandoned ones were stored later.

**Cause.** Each request spent its own timeout on opening the session, one after the other.

**Fix.** A request that waited for one that met an outage fails with it, and stores nothing.

**Test.** The script that showed it.
