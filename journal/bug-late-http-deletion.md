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

**Still open.** Without `log_id`, if the close does not reach the node, as behind a proxy that keeps its connection. The node then
gets the same bytes, on an open connection, as for a deletion of the new log, so only requiring `log_id` would fix it, and that refuses every
deletion by a client of 0.1.0. Refusing requests that are old by `TCP_INFO` was rejected without a trial: it misses a delay in the proxy or
below its threshold. `AdministrationTest.expectedToFailDelayedDeletionWithoutAnIdKeepsANewLogOfTheName` delays a request before the node.
