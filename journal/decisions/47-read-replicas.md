# Feeding read replicas

## Problem

120 readers of 150 MB/s need 18 GB/s, more than five voters can send. Extra replicas help only if they cost the quorum
nothing: one more follower of the leader adds a fifth stream to its four.

## Options

These were compared on paper; only the last was built.

| Option | Cost |
| --- | --- |
| A non-voting follower of the leader | The leader sends every byte once more per replica, and reads its disk for their catch-up |
| A client subscription on each read replica | It carries records, not entries. The replica would have no sessions, floor or snapshot manifests, and could never become a voter |
| Requests for entries, one at a time | A round trip per batch adds latency, and limits throughput between racks |
| A stream of committed entries from any replica (chosen) | Committed entries are the same in every term, so the stream has no probing and survives elections |

## Decisions

- The read replica chooses its source. It alone knows whether entries arrive, so the leader keeps no state for it.
- The leader still sends it a small announcement per heartbeat interval. Without that, a replica whose disk predates its
  role, or whose known voters have all been replaced, would never find the log again. The announcement also carries the
  commit point, which is how a read replica notices a source that answers but is stuck.
- A read replica is never `active`. A ReadIndex barrier needs only that the applied entries are committed, which holds on
  an old disk too. A rejoin entry per restart would have been load on the quorum for nothing.
- A log with read replicas does not sleep, because the choice of source runs on timers. Such logs are the busy ones.
