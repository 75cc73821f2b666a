# Planned restarts

## Problem

SIGTERM stopped the replicas at once, so each log that the node led held an election. `node drain` handed leadership to any
responsive, active follower. Reading that code showed a second problem: a node that restarts with its witness is active at
once, while it still lacks everything since its stop, and a transfer blocks appends until its target has every entry, for up
to 600 ms.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who hands over on SIGTERM | The node itself, 16 logs per event loop at a time, three attempts each | Draining itself through the controller: the state would outlive the restart, and needs a metadata majority |
| When it is done | When it follows the new leader | When it has sent `TimeoutNow`: the successor may need its vote |
| Which successor | Within 64 entries of commit; not seen to restart in the last 30 s, or else the earliest restart | Start times in the catalog: the controller does not notice a restart shorter than 3 s, and a leader sees the new nonce anyway |
| A requested transfer to a lagging voter | `OVERLOADED`, which the client retries | Starting it, which blocks appends |
| Readers | Stopping a replica already fails its subscriptions, and clients try the next replica without delay | A separate step before the stop |

The 64 entries and the 30 s are estimates, not measured optima. The leader balancer does not know about warm-up; it is held
back only by the drained state and the refusal above.

## Measurements

All on a 32-core machine that other work kept at a load average of 20 to 45, so they bound nothing.

- At 40,000 appends/s, five restarts failed no append. The slowest append was 201 ms, in a second with a transfer; seconds
  with no restart reached 155 ms.
- One run of `workloads/rolling-restart.json` (150,000 appends/s) failed none of 9.9 million appends. **It missed the target of
  100 ms**: the three transfers gave 41, 112 and 122 ms, the last two probably to nodes that had restarted seconds before. Seconds
  without a transfer reached 51 ms, and 78 ms directly after one. No run on a quiet machine was made.
- A node that leads for the first time loads about 110 classes in that moment. Following warms none of the leader's code, so
  an old follower is colder than the 30 s rule assumes. Preloading those classes was not tried.
- `cluster stop` signals all nodes at once. A leader can start a transfer to a node that then exits, which cost 0.6 s.

[Entry 29](29-warm-up-and-standby-connections.md) adds a warm-up of the leader's code, and runs on a quiet machine.
