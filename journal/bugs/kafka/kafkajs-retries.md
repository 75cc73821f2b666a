# kafkajs loses a `sendBatch()`, and exits or stalls in `commitOffsets()`

Found by an independent model-run test of the Kafka clients. **Open:** the causes are in kafkajs 2.2.4; paths are those of its `src/`.

| Symptom | Cause | Responses considered |
| --- | --- | --- |
| `sendBatch()` succeeds without one log's records | `producer/sendMessages.js` keeps `responsePerBroker` across retries, and sends only to `brokersWithoutResponse`. A log whose leader has moved to a node that answered is sent nowhere | That node answered before it led the log, and its request did not name it. Forwarding by the former leader cannot cover a crash. One broker for all logs would, but kafkajs does not identify itself, so every client would pay |
| The consumer exits after a rewind | `Runner.commitOffsets` in `consumer/runner.js` has its own retrier. `retry/index.js` wraps errors 22, 25 and 27 in `KafkaJSNonRetriableError`, which has no `type`, so the runner does not join again, and `onCrash` does not restart | A retriable error only exchanges the exit for a stall until the retries end, and keeps other clients from joining again. Success would hide the fence |
| It stalls after a change of coordinator | `getCoordinator` in `consumer/offsetManager/index.js` only reconnects to the same node, for every retry | Any error is retried there or ends the consumer. Forwarding fails too, since the new coordinator does not know the member |
| Error 44 after a rejoin | That retrier sends the old offset with the new generation | The request equals a valid commit |
| A request fails during an election | `retry/defaults.js` allows five retries, about 9 s; `index.js` gives a consumer five whatever the client has | Not tried: holding the request until there is a leader |

These follow from the source; no such response was built. [docs/guide/kafka.md](../../../docs/guide/kafka.md#settings) prescribes one `send()` per log, and
`autoCommit` or `commitOffsetsIfNecessary`, which bypass that retrier.

## The test driver hid this

The kafkajs driver called `commitOffsets()`, and paused and restarted its consumer when a commit crossed a rejoin. It now commits with
`commitOffsetsIfNecessary`, and never restarts the consumer. `-DkafkaDefaultTimeouts=true` runs `KafkaFaultsSuite` with the clients' own
timeouts and retry limits.

With the earlier driver the suite failed 2 of 7 runs, both with a `commitOffsets()` that never returned while the consumer held the floor. The
present one failed three of five runs at a load average of 250: two by [a fault of the recorder](../consumers/recorder-times-end-offset-early.md), and one
in which its checkpoint did not move, for an unknown reason.

**Test.** The three `kafkajs-*` scripts in `fault-tests/known-issues/`, which are expected to fail.
