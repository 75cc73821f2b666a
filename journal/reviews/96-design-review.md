# Reading the code as a new maintainer

A model that wrote none of the code followed a record from `AppendSession` to the disk and to a reader, and searched for
classes with several jobs, repeated code, unused code and vague names.

## The path of a record

It is short where it decides anything: `Sequencer`, `ReplicaLog`, `Leader.advanceCommit`, `Applier`, `FanOut`. What was hard
to find were the classes that only pass it on: three between the connection and the sequencer, and five inside storage.
Each has a reason (surviving a full disk, the event loop's turns, the choice of flush, the thread handoff, alignment), so
they stay, and `docs/internals/architecture.md` now names them.

## Changed

| Finding | Change |
| --- | --- |
| `Leader`, the largest class, also confirmed its leadership for reads and watched for hung disks | `HeartbeatRounds` and `ProgressWatchdog`, each with its own state; from 458 to 377 lines. `LeadershipTransfer` followed later, for 299 lines, with the same fingerprint over 3,000 seeds |
| `AsyncSubscription` mixed failover with flow control | `CreditWindow` |
| `NodeConfigParser` mixed the syntax of values with the rules between settings | `SettingValues` |
| `NettyConnection` and `OutboundQueue` both maintained the count of queued bytes | The queue writes its own frames |
| Four copies of the code that creates a SHA-256 digest | `Checksums.createSha256` |
| `StatusService.onTick` repeated `onDrained`, which follows every tick | Removed |
| Nine methods had no caller outside tests, by the constant pools of the compiled classes | Removed. `BlobStore.verifyBlob` was tested although the scrub never used it; its tests now use `readBlob` |
| `BlobKeeper`, and variables called victim, stranger, survivors or verdict | `BlobReconciler`, and technical terms |

The seeds 1 to 600 give the same fingerprint over 15,258,646 steps with and without the first two rows. The first such
comparison proved nothing: `run-campaign` builds nothing, and ran the same jars twice.

## Wrong guess

`SparePool` lowers its limit only when it deletes an unused spare, so a log that has used all its spares keeps a high limit.
That costs no space by itself. The next cut keeps at most eight files, two checks later all but one are deleted, and the
limit is back at two. A test now shows this; the code is unchanged.

## Left

| Finding | Reason |
| --- | --- |
| Native and Kafka batches are validated by two methods | Both call `validateRecords` for every shared check. One adds the maximum timestamp, the other the producer's fields and a hash |
| `RaftReplica` and `NettyConnection` have over 300 lines | One is mostly delegation. In the other, opening, moving and closing share all their state |
| A search for six or more similar lines found 251 pairs, 249 of them by shape alone | By their locations, the first 60 are mostly constructors, message records and command options |
| The LZ4 frame, the Snappy stream, the frame decoder and the Kafka encoding are written here | The libraries' streams allocate too much, and Netty's decoder copies; see each class, and [63](../decisions/63-kafka-listener.md) |
| A few overloads and accessors serve only tests, and some methods of the client's public API have no caller here | They shorten tests, or exist for applications |
| Methods such as `submit`, `drain` and `send` have no noun | Their class supplies it. Renaming them would have touched most files |
