# A Java member waits 305 s if the coordinator loses power during its join

**Found by** an independent model-run test of the Kafka listener. It is open, and no server can fix it.

**Cause.** `AbstractCoordinator.sendJoinGroupRequest` gives the request the timeout `max(request.timeout.ms, max.poll.interval.ms + 5 s)`. Both
are settings of the client, and no response changes them. While it waits, the member sends no heartbeat and does not look for another coordinator.
Only the host that lost power could end the connection.

**Rejected.** Answering a waiting join early with a retriable error: the client repeats it, and a join that is sent to the dead host waits as long.

**Workaround.** A lower `max.poll.interval.ms`.

**Test.** `fault-tests/known-issues/kafka-join-outlasts-power-loss.py` is expected to fail. It pauses the coordinator while a join is pending, and
waits until another group has joined at the next one. With SIGKILL instead, which closes the connection, the member joins.
