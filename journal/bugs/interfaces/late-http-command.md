# A late HTTP command removed a newer registration

**Found by** an independent model-run test of the clients.

**How it showed.** A client gave up on unregistering a consumer at a paused node, did so at another, and registered the name again. The first
node resumed and removed the new consumer, and a cut deleted its records.

**Cause.** A node stamps an HTTP command only when it reads the request. Only a [log's deletion](late-http-deletion.md) checked that it was
still awaited.

**Fix.** `LateCommandGuard` precedes every command. It refuses one whose client has closed the connection, and every one for 1 s after a pause of
over 5 s, since a proxy may keep the connection. A lower threshold would refuse commands on a machine that is only busy.

**Cost.** 2 ms per command, checkpoints included. A client that closes without waiting for the answer may change nothing.

**Still open.** A request that is delayed before the node, or behind such a proxy by a shorter pause, equals a new one. A command that has
started is retried for up to 10 s, also if its client leaves; the client library cannot cancel it.

**Test.** `LateCommandGuardTest.refusesACommandWhoseClientHasLeftOrThatFollowsALongPause`.
