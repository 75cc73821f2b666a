# A record source, a table of request handlers, and pinned wire tags

**Problem.** Read proxies and an archive must serve subscriptions, but `FanOut` and `BacklogReader` used `RaftReplica` directly.
Every new request would edit the switches in `ClientConnection` and `MetadataService`. No test listed the wire tags.

## RecordSource

- It supplies `RecordChunk`s, not entries. An interface of entries was the smaller change, but a proxy receives only batches.
  The cost is a second buffer slice per entry in a backlog read; it was not timed. Pushes at the tail are as before.
- The source measures its own staleness, because the rule compares Raft indexes, which a proxy does not have.
- `LocalFloor` is not in the interface. Readability is decided by `checkRead` alone, so an archive can serve offsets below the
  replica's first segment without a change to `FanOut`. `canServeReads` and `GapService` still require
  `LocalFloor.covers(floor)`; an archive must revisit the callers of that method.
- Lookups by time, in `server.lookup`, still read the replica.

## RequestTable

- It is keyed by record type. Registration by sealed interface would be shorter, but a new variant would silently get its
  interface's handler.
- The switches were exhaustive at compile time. The table replaces that check: a duplicate or a missing handler fails the start
  of every node, and so every cluster test.
- A static table would be testable without a node, but its handlers would need a service locator.
- Access requests stay with `RequestGuard`, which has the caller's identity.

## Tags

One range per subject applies to all sealed interfaces, which is simpler than a range per interface and subject. No commit has
used a tag of these ranges. All tags of 45135c7 and 46d82978 are unchanged; five of their records have been renamed.
