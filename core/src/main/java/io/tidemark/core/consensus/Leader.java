package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.watermark.CommitPoint;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The leader of one term: appends entries, moves the commit point and confirms that it still leads. */
public final class Leader {
  private final ConsensusContext context;
  private final StateMachine stateMachine;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final Map<Integer, Replicator> replicators = new TreeMap<>();
  private final RoutePlanner planner;
  private final MembershipChange membershipChange;
  private final LeadershipTransfer transfer;
  private final HeartbeatRounds rounds;
  private final ProgressWatchdog watchdog;
  private final ActivationEntries activationEntries;
  private final List<Long> unanimousNonces;
  private final long termStartIndex;
  private final long termStartOffset;
  private final long termStartNanos;

  private long nextAnnouncementNanos;
  private long commitWindowBytes;
  private long quorumRoundTripNanos;
  /** The last entry at the end of the previous turn. */
  private long lastTurnIndex;
  /** Set once a membership in which this node is no voter is committed. */
  private boolean leaving;

  Leader(ConsensusContext context, StateMachine stateMachine, ReadBarriers ownBarriers, VoteTally tally) {
    this.context = context;
    this.stateMachine = stateMachine;
    config = context.config();
    log = context.log();
    planner = new RoutePlanner(context);
    membershipChange = new MembershipChange(context, this);
    updateReplicators(false);
    rounds = new HeartbeatRounds(context, ownBarriers);
    nextAnnouncementNanos = context.getNanoTime();
    transfer = new LeadershipTransfer(context, this);
    watchdog = new ProgressWatchdog(context);
    activationEntries = new ActivationEntries(context, this);
    unanimousNonces = tally.getUnanimousNonces();
    termStartIndex = activationEntries.appendTermStart(tally);
    termStartOffset = log.getTail().getEndOffset();
    termStartNanos = context.host().getNanoTime();
  }

  /** Returns whether the state includes every entry of earlier terms. */
  public boolean isReady() {
    return log.getWatermarks().getVisible().getIndex() >= termStartIndex;
  }

  /** Returns the offset of the first record of this term. */
  public long getTermStartOffset() {
    return termStartOffset;
  }

  /** Returns when this replica became the leader, by the host's clock, which runs while the replica sleeps. */
  public long getTermStartNanos() {
    return termStartNanos;
  }

  /** Returns whether memory and the state of a handover allow more entries. */
  public boolean canAppend() {
    return !transfer.isInProgress() && log.getUnflushedBytes() < config.maxUnflushedBytes()
        && !log.getMemory().mustAwaitFlush();
  }

  /** Returns the size beyond which an entry should take no further batch, because it travels as one message. */
  public int getMaxMessageBytes() {
    return planner.getMaxRunBytes();
  }

  public LogTail getTail() {
    return log.getTail();
  }

  /** Returns the time in which a majority answers a heartbeat that meets no queue. */
  public long getQuorumRoundTripNanos() {
    return quorumRoundTripNanos;
  }

  /** Sets how many bytes of new entries may be on their way to a majority. */
  public void setCommitWindowBytes(long sizeBytes) {
    commitWindowBytes = sizeBytes;
  }

  /** Returns the last entry that a majority has received, whether or not it is flushed. */
  public long findQuorumReceivedIndex() {
    return Quorums.findReachedValue(log.getMembership(), voter -> voter == config.nodeId()
        ? log.getTail().getIndex()
        : Objects.requireNonNull(replicators.get(voter)).getReceivedIndex());
  }

  public long getNanoTime() {
    return context.getNanoTime();
  }

  public MembershipChange getMembershipChange() {
    return membershipChange;
  }

  public LeadershipTransfer getTransfer() {
    return transfer;
  }

  /** Returns the other voters and the learners. */
  public List<FollowerStatus> getFollowers() {
    return replicators.values().stream().map(Replicator::getStatus).toList();
  }

  /** Returns a buffer for {@link #appendEntry}, positioned at the payload. */
  public ByteBuf allocateFrame(int payloadBytes) {
    int frameBytes = EntryHeader.BYTES + payloadBytes;
    return context.host().getAllocator().ioBuffer(frameBytes, frameBytes).writerIndex(EntryHeader.BYTES);
  }

  /** Appends an entry, and takes over the reference to {@code frame}. */
  public EntryHeader appendEntry(EntryType type, boolean startsSegment, int recordCount, ByteBuf frame) {
    return appendFrame(type, startsSegment, recordCount, 0, frame);
  }

  /** Like {@link #appendEntry}, for the lost range from the end of the log up to {@code toOffset}. */
  public EntryHeader appendLostRange(long toOffset, ByteBuf frame) {
    return appendFrame(EntryType.LOST_RANGE, false, 0, toOffset, frame);
  }

  private EntryHeader appendFrame(EntryType type, boolean startsSegment, int recordCount, long lostEndOffset,
      ByteBuf frame) {
    LogTail tail = log.getTail();
    boolean followsCheckpoint = tail.getIndex() == log.getSegments().getLastStart().getIndex();
    EntryHeader header = new EntryHeader(type, startsSegment || followsCheckpoint, tail.getIndex() + 1, log.getTerm(),
        tail.position().term(), tail.getEndOffset(), recordCount, tail.bytePosition(),
        chooseEntryTime(tail.timeMillis()), frame.writerIndex() - EntryHeader.BYTES, lostEndOffset);
    Entry entry = Entry.seal(header, frame);
    try {
      context.appendEntry(entry);
    } finally {
      entry.release();
    }
    return header;
  }

  private long chooseEntryTime(long previousMillis) {
    long nowMillis = context.host().getTimeMillis();
    return nowMillis >= previousMillis || stateMachine.allowsClockStep(previousMillis, nowMillis) ? nowMillis
        : previousMillis;
  }

  /** Makes a follower count as unresponsive until its next reply, for a host that has stopped the clock. */
  public void markUnresponsive(int nodeId) {
    Optional.ofNullable(replicators.get(nodeId)).ifPresent(Replicator::markUnresponsive);
  }

  /** Appends an entry without records, and returns its index. */
  long appendPayload(EntryType type, byte[] payload) {
    return appendEntry(type, false, 0, allocateFrame(payload.length).writeBytes(payload)).index();
  }

  Optional<FollowerStatus> findFollower(int nodeId) {
    return Optional.ofNullable(replicators.get(nodeId)).map(Replicator::getStatus);
  }

  /** Returns the other voters that are active and responsive. */
  List<FollowerStatus> listUsableVoters() {
    return getFollowers().stream()
        .filter(follower -> follower.active() && follower.responsive() && isVoter(follower.nodeId())).toList();
  }

  /** Returns the index up to which every follower is durable. */
  long findLowestDurableIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : replicators.values()) {
      index = Math.min(index, replicator.getDurable().getIndex());
    }
    return index;
  }

  long getDeadlineNanos() {
    return planner.limitDeadline(rounds.getNextRoundNanos());
  }

  /** Returns whether a majority has answered the latest round, and no read, change, commit or deletion is pending. */
  boolean isSettled() {
    return rounds.isSettled() && !transfer.isInProgress()
        && !membershipChange.isInProgress() && replicators.values().stream().noneMatch(Replicator::hasDeferredCommit)
        && log.getStorage().getUndeletedBytePosition() >= log.getSegments().getFirstStart().bytePosition();
  }

  /** Makes the next heartbeats due now. */
  void requestRound() {
    rounds.requestRound();
  }

  /**
   * Returns whether an active majority has answered recently. Stepping down lets the other voters elect a successor,
   * but under overload it only adds an election. So the timeout is longer if this leader has sent its heartbeats late,
   * if the replies may be queued, or if too few followers to elect a successor were responsive when a majority last
   * answered. No safety rule depends on it.
   */
  boolean hasQuorum() {
    long confirmationNanos = rounds.getLastConfirmationNanos();
    long silenceNanos = context.getNanoTime() - confirmationNanos;
    long timeoutNanos = config.timeouts().getQuorumTimeoutNanos();
    if (silenceNanos < timeoutNanos
        || log.getMembership().isQuorum(voter -> isInContact(voter, timeoutNanos))) {
      return true;
    }
    boolean hasSentLate = rounds.getUnconfirmedRoundsNanos() < timeoutNanos * 3 / 4;
    return silenceNanos < config.timeouts().getOverloadQuorumTimeoutNanos()
        && (hasSentLate || !hadResponsiveQuorumOfFollowers(confirmationNanos) || mayRepliesBeQueued());
  }

  /** Returns whether a hung disk keeps this leader from committing or from deleting segments. */
  boolean isBlocked() {
    return watchdog.isBlocked(replicators, rounds.getRound());
  }

  ProgressWatchdog getWatchdog() {
    return watchdog;
  }

  /** Returns whether a membership in which this node is no voter is committed. */
  boolean isLeaving() {
    return leaving;
  }

  /** Appends the next entry of a membership change if it is due. */
  void continueMembershipChange() {
    if (leaving) {
      return;
    }
    if (!isVoter(config.nodeId()) && log.getMemberships().isCurrentCommitted()) {
      leaving = true;
      context.host().requestDrain();
    } else if (membershipChange.appendNextEntry()) {
      updateReplicators(true);
    }
  }

  void onMessage(int senderId, PeerMessage.Consensus envelope, ConsensusMessage.ToLeader message) {
    Replicator replicator = replicators.get(senderId);
    if (replicator == null) {
      if (message instanceof ConsensusMessage.ReadIndexRequest(long requestId)
          && log.getMembership().getRole(senderId) == Membership.Role.READ_REPLICA) {
        addReadRequest(senderId, envelope.senderNonce(), requestId);
      }
      return;
    }
    if (replicator.getNonce() != 0 && replicator.getNonce() != envelope.senderNonce()) {
      // Nothing that an earlier run reported says anything about the disk of this one.
      replicator.close();
      transfer.recordRestart(senderId);
      replicator = new Replicator(context, planner, senderId, true);
      replicator.setRequiredRound(rounds.getRound() + 1);
      rounds.requestRound();
      replicators.put(senderId, replicator);
    }
    boolean wasActive = replicator.isActive();
    activationEntries.appendTrustDecision(envelope);
    replicator.onReply(envelope);
    switch (message) {
      case ConsensusMessage.Progress progress -> replicator.onProgress(progress);
      case ConsensusMessage.RelayReceipt receipt -> replicator.onReceipt(receipt);
      case ConsensusMessage.FrameArriving _ -> replicator.onFrameArriving();
      case ConsensusMessage.AppendRejected rejection -> replicator.onRejected(rejection);
      case ConsensusMessage.ChangeProgress progress ->
          membershipChange.onProgress(senderId, envelope.senderNonce(), progress);
      case ConsensusMessage.ReadIndexRequest request ->
          addReadRequest(senderId, envelope.senderNonce(), request.requestId());
    }
    if (replicator.mayAppendRejoinEntry()
        && (!replicator.isActive() || !context.activations().isRecorded(senderId, envelope))) {
      replicator.setRejoinIndex(activationEntries.appendRejoin(senderId, envelope));
    }
    if (!context.host().isCoalescing() || !wasActive || !(message instanceof ConsensusMessage.Progress)
        || hasWorkAfterReport(replicator)) {
      context.host().requestDrain();
    }
  }

  /** Of the reports of one entry, usually only the one that completes the majority leaves anything to do. */
  private boolean hasWorkAfterReport(Replicator replicator) {
    return !replicator.hasSentEverything() || planner.isRelaying() || transfer.isInProgress()
        || membershipChange.isInProgress() || isCommitDue()
        || (!rounds.isSettled() && findQuorumRound() > rounds.getConfirmedRound());
  }

  /** Returns whether the durable points of a majority are beyond the commit point. */
  boolean isCommitDue() {
    return findQuorumDurableIndex() > log.getCommittedPrefix().index();
  }

  private long findQuorumDurableIndex() {
    return Quorums.findReachedValue(log.getMembership(), voter -> getCountedDurable(voter).index());
  }

  private long findQuorumRound() {
    return Quorums.findReachedValue(log.getMembership(), this::getCountedRound);
  }

  void onFrameProgress(int nodeId, long frameAgeNanos) {
    Optional.ofNullable(replicators.get(nodeId)).ifPresent(replicator -> replicator.onFrameProgress(frameAgeNanos));
  }

  void onPeerDisconnected(int nodeId) {
    Optional.ofNullable(replicators.get(nodeId)).ifPresent(Replicator::onDisconnected);
    if (planner.isRelaying()) {
      context.host().requestDrain();
    }
  }

  void addReadRequest(int nodeId, long nonce, long requestId) {
    rounds.addReadRequest(nodeId, nonce, requestId);
  }

  /** Commits what a quorum of active voters has flushed. The leader's own disk can be among them, but need not. */
  void advanceCommit() {
    long index = findQuorumDurableIndex();
    if (index <= log.getCommittedPrefix().index()) {
      return;
    }
    LogPosition position = getCountedDurable(config.nodeId());
    for (int nodeId : replicators.keySet()) {
      if (position.index() != index) {
        position = getCountedDurable(nodeId);
      }
    }
    // An entry of an earlier term can be overwritten even if a majority holds it (Raft, section 5.4.2).
    if (position.term() == log.getTerm()) {
      log.advanceCommitInTurn(new CommitPoint(position), position);
    }
  }

  /** Sends entries, the commit point and due heartbeats, and answers the read requests that are confirmed. */
  void sendMessages() {
    boolean startsRound = rounds.startRoundIfDue();
    if (startsRound) {
      // A majority reaches the highest of the negated times.
      quorumRoundTripNanos = -Quorums.findReachedValue(log.getMembership(), voter -> voter == config.nodeId()
          ? 0
          : -Objects.requireNonNull(replicators.get(voter)).getRoundTripNanos());
    }
    planner.startTurn();
    for (Replicator replicator : replicators.values()) {
      replicator.sendEntries(commitWindowBytes);
      replicator.sendHeartbeat(rounds.getRound(), startsRound);
    }
    postponeHeartbeats();
    planner.finishTurn();
    sendAnnouncements();
    if (!rounds.isSettled()) {
      rounds.confirmRound(findQuorumRound());
    }
    rounds.answerReadRequests(termStartIndex);
    transfer.continueTransfer();
  }

  /** While many logs compete, new entries and their reports stand in for a round of heartbeats. */
  private void postponeHeartbeats() {
    long lastIndex = log.getTail().getIndex();
    if (lastIndex == lastTurnIndex) {
      return;
    }
    lastTurnIndex = lastIndex;
    if (context.host().isCoalescing() && replicators.values().stream()
        .allMatch(
            replicator -> replicator.hasSentEverything() && replicator.hasReportedWithin(rounds.getIntervalNanos()))) {
      rounds.postponeRound();
    }
  }

  void close() {
    replicators.values().forEach(Replicator::close);
    planner.close();
  }

  /**
   * Any reply counts, since heartbeats can wait behind entries. So does a voter of a unanimous election that is still
   * catching up: it becomes active without a commit, and another election would only start that again.
   */
  private boolean isInContact(int nodeId, long timeoutNanos) {
    if (nodeId == config.nodeId()) {
      return context.guard().isActive() || unanimousNonces.contains(config.nonce());
    }
    Replicator replicator = Objects.requireNonNull(replicators.get(nodeId));
    return replicator.hadContactWithin(timeoutNanos)
        && (replicator.isActive() || unanimousNonces.contains(replicator.getNonce()));
  }

  /** Returns whether many logs compete, and the nodes of a majority deliver the messages of others. */
  private boolean mayRepliesBeQueued() {
    return context.host().isCoalescing() && log.getMembership().isQuorum(voter -> voter == config.nodeId()
        || context.host().getFailureDetector().getSilenceNanos(voter) < config.timeouts().getElectionTimeoutNanos());
  }

  private boolean hadResponsiveQuorumOfFollowers(long nanoTime) {
    return log.getMembership().isQuorum(
        voter -> voter != config.nodeId()
            && Objects.requireNonNull(replicators.get(voter)).wasResponsiveSince(nanoTime));
  }

  private boolean isVoter(int nodeId) {
    return log.getMembership().getRole(nodeId) == Membership.Role.VOTER;
  }

  private void updateReplicators(boolean probing) {
    List<Integer> nodeIds = log.getMembership().listMembers(Membership.Role.VOTER, Membership.Role.LEARNER);
    for (int nodeId : List.copyOf(replicators.keySet())) {
      if (!nodeIds.contains(nodeId)) {
        Objects.requireNonNull(replicators.remove(nodeId)).close();
      }
    }
    nodeIds.stream().filter(nodeId -> nodeId != config.nodeId())
        .forEach(nodeId -> replicators.computeIfAbsent(nodeId, _ -> new Replicator(context, planner, nodeId, probing)));
  }

  /** Returns the durable position of a replica if it is active, and otherwise the start of the log. */
  private LogPosition getCountedDurable(int nodeId) {
    if (nodeId == config.nodeId()) {
      return context.guard().isActive() ? log.getWatermarks().getDurable().position() : LogPosition.START;
    }
    Replicator replicator = Objects.requireNonNull(replicators.get(nodeId));
    return replicator.isActive() ? replicator.getDurable().position() : LogPosition.START;
  }

  private long getCountedRound(int nodeId) {
    if (nodeId == config.nodeId()) {
      return context.guard().isActive() ? rounds.getRound() : 0;
    }
    Replicator replicator = Objects.requireNonNull(replicators.get(nodeId));
    return replicator.isActive() ? replicator.getReadRound() : 0;
  }

  /** Tells the read replicas who leads, how far they are behind and which followers can supply them. */
  private void sendAnnouncements() {
    Membership committed = log.getMemberships().getCommitted();
    if (committed.readReplicas().isEmpty() || context.getNanoTime() - nextAnnouncementNanos < 0) {
      return;
    }
    nextAnnouncementNanos = context.getNanoTime() + config.timeouts().getAnnouncementIntervalNanos();
    var announcement = new ConsensusMessage.Announcement(log.getWatermarks().getCommit().position(), committed,
        listUsableVoters().stream().map(FollowerStatus::nodeId).toList(), isReady());
    committed.listMembers(Membership.Role.READ_REPLICA).stream().filter(nodeId -> nodeId != config.nodeId())
        .forEach(nodeId -> context.outbox().send(nodeId, announcement));
  }
}
