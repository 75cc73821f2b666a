# The checks for restored disks harmed healthy ones

Found by independent model-run tests. After an upgrade from 0.1.0 with a power loss in it, a reboot deleted an intact replica. After two
failed elections and a power loss, five healthy nodes elected no leader and blamed a restore.

**Rule.** A defence against faults outside the model costs nothing inside it, and no inference deletes an intact replica.

| Check | Within the fault model | Change |
| --- | --- | --- |
| `ActivationTable.isOfSkippedHistory` | Acted on a missing activation. Release 0.1.0, a feed checkpoint and pruning all leave such gaps | It needs a history in the replica's own log that superseded the leader's activation. Elections no longer use it. Feed checkpoints carry activations |
| `VoterHistories.permitsElection` | Counted uncommitted first entries | It needs a violation of leader completeness: a log has reached a voter's committed term without one of its committed histories |
| `MembershipLog.isAnnouncedDiscarded` | A deposed leader's first entry replaced a new replica's committed membership. Found by this review | It waits for a committed entry, or one that the replica voted for |
| `RestartGuard.mayBeOfOtherHistory` | Acts only on a disk that differs from its witness, which is faulty already | None |
| `Follower.detectAbandonedHistory`, `FeedReceiver.onAnnouncement` | Need a contradiction of something committed | None |

**What is committed.** After a power loss, a replica's commit point is its last state checkpoint, which can precede a history with acknowledged
records. Counting only applied histories would therefore have disabled the check. A leader appends records, commands and memberships only after its
first entry has committed, so recovery takes the committed term from the types of the entries. That needs no new stored field.

**Old files.** Every discard renames the replica's directory, after replaying the write-ahead log into it, and deletes it once the new copy is durable.
If the file system cannot hold both, the old files go first: a leader has committed without them, and a full disk would stop the node's other logs.

| Option considered | Why not |
| --- | --- |
| Send upgraded nodes the activations that they lack | A reboot can precede that message, and pruning leaves gaps too |
| Ignore the candidate's uncommitted histories as well | A discarded history without records would win against one with acknowledged records |
| Delete `isOfSkippedHistory`, and rely on log matching | After a clock error the restored disk would keep higher activations, and take its peers for superseded runs |

**Wrong guess.** Lowering a simulated node's format does not imitate 0.1.0, because it still stores activations. The upgrade now removes them.

**Remaining.** A voter of 0.2.0 reports no committed term, so its histories count as committed until it is upgraded. One case still discards an
intact replica: a host stays active through an election by all voters, is replaced, returns and leads, while only a rebooted voter knows the
replacement's uncommitted rejoin. The old files are kept then too.

That case was found by reading, and is real: `HealthyDiskTest.expectedToFailKeepsReplicaThatAloneKnowsRejoinOfLeadersReplacement` violates
`RecoveryKeepsDurable`, and loses no record. The table keeps one activation per node, so `isOfSkippedHistory` cannot tell whether the history's
election or a later rejoin superseded the leader. Three fixes were rejected by reasoning:

| Option | Why not |
| --- | --- |
| Ignore an activation that is not known to be committed | After a reboot the commit point is old, so a disk of a discarded history could pass and keep its higher activations |
| Exempt a history that log matching shows the leader to hold | Exact, and the most promising. But a heartbeat can precede the match, so the discard would have to wait for the probing, which the model must check first |
| The leader names its history | Exact, but every message with a commit point can trigger the discard and would need the field, to save one copy |

**The second option was built later.** The activations now only name a history start that the leader must hold (`findRequiredStartTerm`). The replica is
discarded when the leader's entries or snapshot would remove that start. Waiting costs no safety: until its log matches, the replica cannot receive its rejoin
entry, so it counts for nothing. The test now passes as `keepsReplicaThatAloneKnowsRejoinOfLeadersReplacement`, and `SupersededLeaderTest` has both outcomes. The
model has the narrower condition, but no uncommitted rejoins, so it shows neither the fault nor its fix.

**Tests.** `HealthyDiskTest`, `DiscardedFilesTest`, `FeedCheckpointTest`, `RestartRulesTest`. With the old rules, the model finds the blocked election in 304 states
and the discard in 304,438; the new ones hold in 31,404,868 and 2,330,139 states. In 4,000 seeds, 800 of them with an upgrade, no undamaged replica was discarded.
