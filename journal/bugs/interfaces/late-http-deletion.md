# A late HTTP deletion removed a new log of the same name

**Found by** reading the code, and reproduced with a paused node.

**How it showed.** A client gave up on `DELETE`, deleted the log through another node, created it again and appended. The first node resumed, and
deleted the new log.

**Cause.** The request names no log id, so the node chose the log when it ran the request.

**Fix.** After it has chosen the log, the node checks that the client is still connected; a connected client is still waiting, so any outcome is
valid. A retry is a new request, and a close can be lost, so the optional `log_id` names the log exactly.

**Cost.** 2 ms per deletion. A client that closes without waiting for the answer deletes nothing.

**Test.** `AdministrationTest.repeatedDeletionWithAnIdSparesANewLogOfTheName`.

The reproduction with a paused node and no `log_id` fails before the fix, and passed five of five runs with it.

**Second fix.** The close may not reach the node, as behind a proxy that keeps its connection. A log's id contains the catalog offset of its
creation, and `LateCommandGuard` samples the node's catalog offset every 250 ms on the listener's thread. A gap of over 1 s is a pause. A request
without `log_id` that starts within 1 s of one, or whose lookup takes over 1 s, deletes only a log that the node knew before. `TCP_INFO` would
give the age of a request directly, but the listener's NIO sockets do not expose it.

That costs four timer events a second, and an `OVERLOADED` for the deletion of a new log by name just after a pause. `LateCommandGuardTest` covers it.

**Still open.** Without `log_id`, a request that is delayed before it reaches the node, or for less than 1 s in it. The node then
gets the same bytes, on an open connection, as for a deletion of the new log, so only requiring `log_id` would fix it, and that refuses every
deletion by a client of 0.1.0. `AdministrationTest.expectedToFailDelayedDeletionWithoutAnIdKeepsANewLogOfTheName` delays a request before the node.
