package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The body of a {@link PeerMessage.Consensus}. Messages may be lost, repeated and reordered. */
public sealed interface ConsensusMessage {
  /** Returns whether the message is part of a stream of entries, where overtaking them would look like a loss. */
  default boolean isOrderedWithEntries() {
    return this instanceof AppendEntries || this instanceof RoutedEntries || this instanceof ForwardEntries
        || this instanceof InstallSnapshot || this instanceof StreamEntries || this instanceof StreamSnapshot
        || this instanceof CheckpointPart;
  }

  /** Sent only by the leader of the envelope's term. */
  sealed interface FromLeader extends ConsensusMessage {}

  /** Addressed to the leader of the envelope's term. */
  sealed interface ToLeader extends ConsensusMessage {}

  /** Between a read replica and the voter that supplies it. Committed entries are valid in any term. */
  sealed interface EntryStream extends ConsensusMessage {}

  /** Copies a large state checkpoint, in any term. Needs format 4. */
  sealed interface CheckpointTransfer extends ConsensusMessage {}

  /**
   * Asks whether the receiver would vote in the sender's next term. Changes no state.
   *
   * @param transfer whether the leader asked for this election, so that contact with it is no reason to refuse
   */
  @WireTag(1)
  record PreVoteRequest(long round, long lastIndex, long lastTerm, boolean transfer) implements ConsensusMessage {}

  /**
   * The fields that are not described here are as in {@link Vote}.
   *
   * @param voteToken changes whenever the sender votes
   * @param timelineStarts the last histories in the sender's log, committed or not
   * @param committedTerm the highest term of an entry that the sender knows to be committed
   * @param lastTerm the term of the sender's last entry; 0, like {@code committedTerm}, before format 3
   */
  @WireTag(2)
  record PreVoteReply(long candidateNonce, long round, boolean granted, boolean lost, long voteToken,
      Optional<LogPosition> rollback, boolean removed, List<TimelineStart> timelineStarts, long committedTerm,
      long lastTerm) implements ConsensusMessage {}

  /**
   * Only the replica with {@code voterNonce} may answer.
   *
   * @param voteToken from the receiver's latest {@link PreVoteReply}, or 0
   * @param electorate the voters of the candidate's membership
   * @param activations the runs that the election activates if it is unanimous, by node id
   */
  @WireTag(3)
  record VoteRequest(long voterNonce, long lastIndex, long lastTerm, long voteToken, List<Integer> electorate,
      Map<Integer, Activation> activations) implements ConsensusMessage {}

  /**
   * A granted vote, valid only for the replica with {@code candidateNonce}.
   *
   * @param rollback what the sender had reported as durable, if its disk has been replaced by another since
   * @param removed whether the log had left the sender before that
   * @param candidateActivation the newest activation of the candidate's node that the sender knows
   * @param last the end of the sender's log; absent before release 0.3.0
   * @param restoredLast the end of the sender's log when it found the {@code rollback}
   */
  @WireTag(4)
  record Vote(long candidateNonce, boolean lost, Optional<LogPosition> rollback, boolean removed,
      Optional<Activation> candidateActivation, Optional<LogPosition> last,
      Optional<LogPosition> restoredLast) implements ConsensusMessage {}

  /** The payload holds the entries that follow {@code previous}; it may be empty. */
  @WireTag(5)
  record AppendEntries(LogPosition previous, LogPosition commit) implements FromLeader {}

  /**
   * Carries the commit point. It is answered with {@link Progress} if {@code replyRequired}.
   *
   * @param nonces the voters' nonces by node id, as far as the leader knows, so that a later campaign can address them
   */
  @WireTag(6)
  record Heartbeat(LogPosition commit, long readRound, boolean replyRequired, Map<Integer, Long> nonces)
      implements
        FromLeader {}

  /**
   * Replaces the follower's log with the encoded state checkpoint.
   *
   * @param checkpoint empty for the one that the sender has just sent as {@link CheckpointPart}s
   * @param activations the newest activation of each node that the leader knows, in place of the skipped entries
   */
  @WireTag(7)
  record InstallSnapshot(byte[] checkpoint, Map<Integer, Activation> activations) implements FromLeader {}

  /**
   * Entries that node {@code relayId} forwards, or is the only receiver of. They may overtake earlier ones, so a gap is
   * not rejected. Answered with {@link RelayReceipt}. Needs format 3.
   *
   * @param sequence rises with each such message of the term
   */
  @WireTag(160)
  record RoutedEntries(AppendEntries append, int relayId, long sequence) implements FromLeader {}

  /**
   * Confirms {@link RoutedEntries} on arrival. It only guides routing.
   *
   * @param sequencesByRelay the highest sequence that has arrived through each relay since the last receipt
   * @param lastMissingIndex the end of the gap between {@code receivedIndex} and the entries that came early, or 0
   */
  @WireTag(161)
  record RelayReceipt(Map<Integer, Long> sequencesByRelay, long receivedIndex,
      long lastMissingIndex) implements ToLeader {}

  /**
   * Tells a follower to forward {@code message} to {@code targetIds}, with the entries up to {@code lastIndex} from its
   * own log. Needs format 3.
   */
  @WireTag(162)
  record ForwardEntries(RoutedEntries message, long lastIndex, List<Integer> targetIds) implements FromLeader {}

  /** The bytes of a large frame from the leader keep arriving, and entries may wait behind it. Needs format 3. */
  @WireTag(163)
  record FrameArriving() implements ToLeader {}

  /** The bytes from {@code position} of an encoded state checkpoint. */
  @WireTag(164)
  record CheckpointPart(long transferId, int totalBytes, int position, byte[] bytes) implements CheckpointTransfer {}

  /** Answers a {@link CheckpointPart} with the size of the prefix that the receiver holds. */
  @WireTag(165)
  record CheckpointReceipt(long transferId, int receivedBytes) implements CheckpointTransfer {}

  /** Tells the follower to campaign now. */
  @WireTag(8)
  record TimeoutNow() implements FromLeader {}

  @WireTag(9)
  record ReadIndexReply(long requesterNonce, long requestId, long readIndex) implements FromLeader {}

  /**
   * How much of the leader's log the follower has.
   *
   * @param receivedIndex for flow control only
   * @param durable the only position that counts toward commit
   * @param readRound the highest round that the follower has seen in this term
   * @param commitNoticeOptional whether a new commit point may wait for the next append or periodic heartbeat
   */
  @WireTag(10)
  record Progress(long receivedIndex, LogPosition durable, long readRound,
      boolean commitNoticeOptional) implements ToLeader {}

  /** The follower lacks the entry at {@code rejectedIndex}; its log may match at the hint, and does at its commit. */
  @WireTag(11)
  record AppendRejected(long rejectedIndex, long hintIndex, long hintTerm, long commitIndex) implements ToLeader {}

  @WireTag(12)
  record ReadIndexRequest(long requestId) implements ToLeader {}

  /** Tells a sender with an older term about the envelope's term. */
  @WireTag(13)
  record StaleTerm() implements ConsensusMessage {}

  /**
   * Sent while the membership changes.
   *
   * @param membershipIndex the last membership entry that the follower has applied, or 0
   * @param bytePosition the size of the entries that it has applied
   * @param holdsSnapshots whether it holds every stored snapshot that those entries retain
   */
  @WireTag(70)
  record ChangeProgress(long membershipIndex, long bytePosition, boolean holdsSnapshots) implements ToLeader {}

  /**
   * The leader's heartbeat to a read replica. It is not answered.
   *
   * @param membership a committed membership
   * @param followerIds the voters that answer the leader
   * @param leaderReady whether {@code membership} is at least as new as every committed one of an earlier term
   */
  @WireTag(71)
  record Announcement(LogPosition commit, Membership membership, List<Integer> followerIds,
      boolean leaderReady) implements FromLeader {}

  /** Starts a stream after {@code receivedIndex} if {@code streamId} is new, and otherwise confirms its entries. */
  @WireTag(72)
  record StreamRequest(long streamId, long receivedIndex, boolean paused) implements EntryStream {}

  /** The payload holds the committed entries that follow {@code previousIndex}; it may be empty. */
  @WireTag(73)
  record StreamEntries(long streamId, long previousIndex) implements EntryStream {}

  /** Like {@link InstallSnapshot}, in place of entries that the sender has deleted. */
  @WireTag(74)
  record StreamSnapshot(byte[] checkpoint, Map<Integer, Activation> activations) implements EntryStream {}
}
