# A kafkajs member stays outside its group, or on a dead replica

Found by a run of `KafkaFaultsSuite` that failed `RECOVERY`: the kafkajs consumer held the floor until the log was full. **Open:** both
causes are in kafkajs 2.2.4, and show with release 0.1.0 too. Paths are those of its `src/consumer/`.

| Symptom | Cause |
| --- | --- |
| It read on without joining, and every commit failed | `joinAndSync` in `consumerGroup.js` clears `memberId` on error 25, and gives up on a connection error or error 14. The retrier of `scheduleFetchManager` in `runner.js` then resumes fetching, not joining. Without a member id it sends no heartbeat, so only the error of a fetch, or one thrown by `eachBatch`, makes it join |
| It read nothing for 23 s, until the killed node of its rack returned | `findReadReplicaForPartitions` in `consumerGroup.js` tests `offlineReplicas.includes(nodeId)` while `nodeId` is still the leader. It keeps a dead preferred replica for `metadataMaxAge`, five minutes |

The client's log was off in that run, so the failed join is inferred from the history, and its error is unknown.

**Responses considered, not built.** No response prevents a connection error, and a fetch names no group. Listing the leader as offline
would move kafkajs, but is a wrong answer.

The suite can fail this way again: its driver names a rack, and catches the errors of its commits. Neither was changed.

**Test.** `fault-tests/known-issues/kafkajs-reads-after-failed-join.py`, which is expected to fail. The second stall [is fixed](client-stays-on-dead-replica.md).
