# Packages and names

Ten of the twelve packages of `server` formed one cycle, `storage` was one package of 49 classes, and every feature edited the same three
message files. Eight sets of fixes were in progress in those files, so the move had to be short and come after them.

## Method

One script did everything, and was rehearsed on the moving main branch until it passed the static checks. The real run took five minutes.

1. `LogRequest`, `Response` and `Command` were split into twelve sealed subtypes. Tags are flat, so no byte changed.
2. The compiler's tree API found every package-private member that a move would hide from a user: 410 in 86 files became public.
   Adding `public` after each compiler error would have needed a build per layer.
3. Identifiers were renamed outside string literals, so log lines, metric labels and settings stayed.

Seeds 1 to 1,000 had the fingerprint `ea52d653f4fa1804` before and after.

## Exceptions

- The responses that the client's public API returns, such as `Response.Trimmed`, stay in `Response`.
- `DurabilityMarker` is still the *witness* in the manual, in `witness-directory` and in `ACTIVE_BY_WITNESS`, which operators see. A fix of
  the same day added a second marker that survives a reboot, so the short name "marker" had to go: that one is `PersistentMarker`.

## Names in older entries

| Then | Now | Then | Now |
| --- | --- | --- | --- |
| `Witness` | `DurabilityMarker` | `Shard`, `lane` | `EventLoopContext`, `eventLoopIndex` |
| `ReplicaRun` | `ReplicaIncarnation` | `StateCheckpoint` | `RaftSnapshot` |
| `TermHistory`, `historyId` | `LeaderEpochIndex`, `leaderEpochId` | `HistoryStart`, `VoterHistories` | `TimelineStart`, `VoterTimelines` |
| `CommandHistory` | `CommandDeduplicationTable` | `ReplicaHistory` | `HostedLogIds` |
| `NumberHistory` | `SequenceRanges` | `NonceList` | `ActivationPayload` |
| `Ballot` | `VoteTally` | `LogEntry` | `LogMetadata` |
| `Feeds`, `FeedSender` | `ReadReplicaStreams`, `EntrySender` | `LeaderFacts`, `CutFacts` | `PlannerInput`, `TrimSummary` |

## Message-level tests

The expected effects of 59 cases were written from the code before the first run, and 55 matched. The other four showed two things that I
had missed: a follower reports to a new leader at once, and a recovering leader also appends its own rejoin entry. None showed a bug. They
pin existing behaviour, and have not been run against the mutants.
