# An hour under faults

`workloads/soak.json` ran on three 8-core guests at once, at commit `9fabed7`. Trials of 75 s had held 50,000, 62,500 and 75,000
appends/s, so we chose 75,000, one rate above it, and a lower one with TLS. No higher rate was tried. A restart hides a leak, so faults
got `max_node_id`, and nodes 4 and 5 ran for the whole hour. The 90,000/s run gave the benchmark 6 GiB of heap.

| Appends/s | Acknowledged | Wrong answers | Result | Cause |
| --- | --- | --- | --- | --- |
| 40,000, TLS | 143,661,902 | 0 | `verified` | |
| 75,000 | 262,908,976 | 0 | `incomplete` | Two failed restarts; a reader stopped in second 3,497 and never resumed |
| 90,000 | 320,273,008 | 0 | `incomplete` | One failed restart; a reader stopped for 53 s |

## A reader that stopped forever

Both times the floor stopped when a paused leader was replaced, and some 25 s later the log refused appends and named the consumer.
The first guess was a checkpoint that waited for its timeout of 60 s. But the reader resumed one second after an unrelated follower
was killed, so it had been waiting on a healthy connection.

A reader that changes replicas with a full window subscribes with 1 byte of credit. If it used its records before the connection was
established, the client released the bytes but skipped the grant. The new replica sent one batch, which was less than the quarter of a
window that triggers the next grant. The client now grants again when the replica confirms the subscription.

`AsyncSubscriptionTest` reproduces that stall and fails without the fix. **That it caused the two stops is an inference**: we have no dump
of either. Pausing the leader every 8 s at 75,000/s, 261 times for each build, stopped no reader with or without the fix.

## Failed restarts

The benchmark chose ports from 30,000 to 32,767, "below the ephemeral range". On these guests that range starts at 16,384, so a
connection took a killed node's port. In the 75,000/s run, two later disk faults then left the log without three active voters for 48 s.
The benchmark now reads the range. We reserved the ports by hand for the last 20 minutes of the three runs.

## Resident size

Live heap, direct memory, descriptors and threads showed no trend. The resident size did rise: between the first and the last ten minutes by
77, 52 and 188 MiB in the three runs. We did not find out which part of the JVM or the allocator holds that, and an hour does not
show that it ends.
