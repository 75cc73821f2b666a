# One deterministic node, not only a deterministic core

## Problem

The design study called for a deterministic consensus core and a simulator that runs the real core, storage and client retry
logic. Most reported faults of other logs are not in the Raft rules but around them: in the read path, in restart, in
the code that joins a disk completion to a message. A simulator that replaces that glue with its own tests the wrong
program.

## Options

| Option | For | Against |
| --- | --- | --- |
| Core returns a list of effects; server and simulator each interpret it | Smallest trusted part | Subscriptions, repair and log creation are written twice or never simulated |
| Whole node behind `EventLoop`, `Network` and `FileSystem` (chosen) | One program is tested and shipped | Server code may not block or use its own threads; real thread races stay outside the simulator |

This added a `transport` module, which the study did not have, so that client and server share one Netty layer.

## The server depends on the client

The study let `server` depend on `core` and `storage` only. But a node must follow the metadata log, append to it, ask
peers for damaged entries and snapshots, and send commands to other logs' leaders. Each needs leader discovery, retry
and failover, which the client already has. Writing them a second time was rejected. The metadata log therefore needs
no state machine of its own: it holds ordinary records, and each node derives the catalog from them. A log's id is the
offset of its creation record plus one, and a second record with a taken name is ignored, so any node can create a log
without being elected controller.

## Encoding

About 80 message types, commands and stored structures need an encoding. Hand-written codecs repeat every field three
times. Protocol Buffers or Jackson would add a large dependency to a client that services embed. We derive codecs from
record declarations, in about 300 lines. Record bytes never pass through them: a payload travels beside the message as
a reference-counted buffer.

## Entries decide segment boundaries

The leader marks the entry that starts a segment, and every entry carries its byte position in the log. Segments are
then the same on all replicas. That gave four things for the price of one flag: the state checkpoint is taken at a known
point of applying; repair rewrites a frame in place from any peer; budgets are computed from the log, not from disk
reports; and a truncation finds its file position in the header of the entry that replaces the suffix.

## Sessions on the leader

Offsets are fixed when an entry is appended, so a duplicate must be recognised before commit. The leader runs a second
copy of the session table, through the same code, over uncommitted entries, and holds each answer until the entries that
it depends on are applied. The alternative, to deduplicate when applying, would leave duplicates in stored entries and
force readers to filter them. The cost is that a new leader accepts nothing until its first entry is applied: one more
flush and round trip in each failover.
