# Shards over HTTP, and one subscription for projections

The options were compared by reasoning; only the chosen ones were built.

## Joining over HTTP

| Option | Verdict |
| --- | --- |
| One streamed response per instance | The node writes ahead of the client, so after a handover two clients process one key at once |
| An instance in a node's memory, with a poll request | Needs sticky routing, an idle timeout, and a replay of lost responses |
| **The state in a token** | Any node answers, and repeating a request repeats its records. It costs a subscription per poll, and a batch must be processed within the 6 s of the lease |

A filtered read reports its position in lines of their own, only with `progress`. By default they would look like records to existing programs, and a
trailer is invisible to `curl` and absent while a read follows the log.

## Projections

Each shard had its own thread and subscription, so an instance with 16 shards made a replica scan the log 16 times. `ProjectionState` now holds
what was the runner's state, and both runners feed it. Queues from one reader to a thread per shard were rejected: they need a copy of each record
and a memory bound, and the way to use more cores is another instance. The cost is that a shard which replays from its snapshot delays the others.
