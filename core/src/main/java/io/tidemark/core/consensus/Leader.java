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
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The leader of one term: appends entries, moves the commit point and confirms that it still leads. */
public final class Leader {
  /** Appends stop until the successor has every entry, so it may lag the commit point by no more than this. */
  private static final int MAX_SUCCESSOR_LAG_ENTRIES = 64;
  /** A restarted JVM is still compiling the data path for about this long. */
  private static final long WARM_UP_MILLIS = Duration.ofSeconds(30).toMillis();

  private final ConsensusContext context;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final Map<Integer, Replicator> replicators = new TreeMap<>();
  /** A follower that this leader reaches may be unable to win an election, so repeated transfers change the target. */
  private final Map<Integer, Integer> failedTransferCounts = new TreeMap<>();
  private final Map<Integer, Long> restartMillisByFollower = new TreeMap<>();
  private final MembershipChange membershipChange;
  private final HeartbeatRounds rounds;
  private final ProgressWatchdog watchdog;
  private final long termStartIndex;

  private long nextAnnouncementNanos;
  /** Set once a membership in which this node is no voter is committed. */
  private boolean leaving;
  private int transferTargetId;
  private boolean transferRequested;
  private long transferDeadlineNanos;

  Leader(ConsensusContext context, ReadBarriers ownBarriers, List<Long> unanimousNonces) {
    this.context = context;
    config = context.config();
    log = context.log();
    membershipChange = new MembershipChange(context, this);
    updateReplicators(false);
    rounds = new HeartbeatRounds(context, ownBarriers);
    nextAnnouncementNanos = context.getNanoTime();
    transferDeadlineNanos = nextAnnouncementNanos;
    watchdog = new ProgressWatchdog(context);
    termStartIndex = appendNonces(EntryType.TERM_START, unanimousNonces);
    if (!context.guard().isActive()) {
      appendNonces(EntryType.REJOIN, List.of(config.nonce()));
    }
  }

  /** Returns whether the state includes every entry of earlier terms. */
  public boolean isReady() {
    return log.getWatermarks().getVisible().getIndex() >= termStartIndex;
  }

  /** Returns whether memory and the state of a handover allow more entries. */
  public boolean canAppend() {
    return transferTargetId == 0 && log.getUnflushedBytes() < config.maxUnflushedBytes();
  }

  /** Returns the follower to which leadership is being handed, or 0. */
  public int getTransferTargetId() {
    return transferTargetId;
  }

  public LogTail getTail() {
    return log.getTail();
  }

  public MembershipChange getMembershipChange() {
    return membershipChange;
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
    LogTail tail = log.getTail();
    boolean followsCheckpoint = tail.getIndex() == log.getSegments().getLastStart().getIndex();
    EntryHeader header = new EntryHeader(type, startsSegment || followsCheckpoint, tail.getIndex() + 1, log.getTerm(),
        tail.position().term(), tail.getEndOffset(), recordCount, tail.bytePosition(),
        Math.max(tail.timeMillis(), context.host().getTimeMillis()), frame.writerIndex() - EntryHeader.BYTES);
    Entry entry = Entry.seal(header, frame);
    try {
      context.appendEntry(entry);
    } finally {
      entry.release();
    }
    return header;
  }

  /**
   * Stops appending and hands leadership to a follower once that has every entry.
   *
   * @param nodeId the follower, or 0 for the most current of those with the fewest failed transfers
   * @return false if there is no such voter that is active and responsive
   */
  public boolean startTransfer(int nodeId, String reason) {
    Optional<FollowerStatus> target = listUsableVoters().stream()
        .filter(follower -> nodeId == 0 || follower.nodeId() == nodeId)
        .max(Comparator.<FollowerStatus>comparingInt(
            follower -> -failedTransferCounts.getOrDefault(follower.nodeId(), 0))
            .thenComparingLong(follower -> follower.durable().getIndex()));
    target.ifPresent(follower -> {
      transferTargetId = follower.nodeId();
      transferRequested = false;
      transferDeadlineNanos = context.getNanoTime() + 2 * config.electionTimeoutNanos();
      context.host().reportEvent(ReplicaEvent.TRANSFER_STARTED, "to node " + transferTargetId + ": " + reason);
      context.host().requestDrain();
    });
    return target.isPresent();
  }

  /**
   * Returns the voter to which a planned transfer should go: one that is current and, if possible, has not just
   * restarted.
   *
   * @param rotation selects among equally good voters
   */
  public Optional<Integer> chooseSuccessor(Set<Integer> eligibleIds, long rotation) {
    List<Integer> currentIds = listUsableVoters().stream().map(FollowerStatus::nodeId)
        .filter(nodeId -> eligibleIds.contains(nodeId) && !isCatchingUp(nodeId)).toList();
    long warmBeforeMillis = context.host().getTimeMillis() - WARM_UP_MILLIS;
    List<Integer> warmIds = currentIds.stream()
        .filter(nodeId -> restartMillisByFollower.getOrDefault(nodeId, Long.MIN_VALUE) < warmBeforeMillis).toList();
    return warmIds.isEmpty()
        ? currentIds.stream().min(Comparator.comparing(restartMillisByFollower::get))
        : Optional.of(warmIds.get(Math.floorMod(rotation, warmIds.size())));
  }

  /** Returns whether the node answers, but is so far behind that a transfer to it would delay appends. */
  public boolean isCatchingUp(int nodeId) {
    long requiredIndex = log.getCommittedPrefix().index() - MAX_SUCCESSOR_LAG_ENTRIES;
    return findFollower(nodeId)
        .filter(follower -> follower.responsive() && follower.durable().getIndex() < requiredIndex)
        .isPresent();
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

  /** Returns the index up to which every follower is durable. */
  long findLowestDurableIndex() {
    long index = Long.MAX_VALUE;
    for (Replicator replicator : replicators.values()) {
      index = Math.min(index, replicator.getDurable().getIndex());
    }
    return index;
  }

  long getDeadlineNanos() {
    return rounds.getNextRoundNanos();
  }

  /** Returns whether a majority has answered the latest round, and no read, change, commit or deletion is pending. */
  boolean isSettled() {
    return rounds.isSettled() && transferTargetId == 0
        && !membershipChange.isInProgress() && replicators.values().stream().noneMatch(Replicator::hasDeferredCommit)
        && log.getStorage().getUndeletedBytePosition() >= log.getSegments().getFirstStart().bytePosition();
  }

  /** Makes the next heartbeats due now. */
  void requestRound() {
    rounds.requestRound();
  }

  /** Returns whether an active majority has answered recently. */
  boolean hasQuorum() {
    return rounds.isRecentlyConfirmed();
  }

  /** Returns whether a hung disk keeps this leader from committing or from deleting segments. */
  boolean isBlocked() {
    return watchdog.isBlocked(replicators);
  }

  /** Records that an append was refused because this replica has yet to delete segments. */
  void recordWaitForDeletion() {
    watchdog.recordWaitForDeletion();
  }

  /** Returns whether this node is no longer a voter, and has told a successor to campaign or found none. */
  boolean hasHandedOver() {
    return leaving && (transferRequested || transferTargetId == 0);
  }

  /** Appends the next entry of a membership change if it is due. A leader that the change has removed hands over. */
  void continueMembershipChange() {
    if (leaving) {
      return;
    }
    if (!isVoter(config.nodeId()) && log.getMemberships().isCurrentCommitted()) {
      leaving = true;
      if (transferTargetId == 0) {
        startTransfer(0, "this node is no longer a voter");
      }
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
      restartMillisByFollower.put(senderId, context.host().getTimeMillis());
      replicator = new Replicator(context, senderId, true);
      replicators.put(senderId, replicator);
    }
    replicator.onReply(envelope);
    switch (message) {
      case ConsensusMessage.Progress progress -> replicator.onProgress(progress);
      case ConsensusMessage.AppendRejected rejection -> replicator.onRejected(rejection);
      case ConsensusMessage.ChangeProgress progress ->
          membershipChange.onProgress(senderId, envelope.senderNonce(), progress);
      case ConsensusMessage.ReadIndexRequest request ->
          addReadRequest(senderId, envelope.senderNonce(), request.requestId());
    }
    if (replicator.needsRejoinEntry()) {
      replicator.setRejoinIndex(appendNonces(EntryType.REJOIN, List.of(envelope.senderNonce())));
    }
    context.host().requestDrain();
  }

  void addReadRequest(int nodeId, long nonce, long requestId) {
    rounds.addReadRequest(nodeId, nonce, requestId);
  }

  /** Commits what a quorum of active voters has flushed. The leader's own disk can be among them, but need not. */
  void advanceCommit() {
    long index = Quorums.findReachedValue(log.getMembership(), voter -> getCountedDurable(voter).index());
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
      log.advanceCommit(new CommitPoint(position), position);
    }
  }

  /** Sends entries, the commit point and due heartbeats, and answers the read requests that are confirmed. */
  void sendMessages() {
    boolean startsRound = rounds.startRoundIfDue();
    for (Replicator replicator : replicators.values()) {
      replicator.sendEntries();
      replicator.sendHeartbeat(rounds.getRound(), startsRound);
    }
    sendAnnouncements();
    rounds.confirmRound(Quorums.findReachedValue(log.getMembership(), this::getCountedRound));
    rounds.answerReadRequests(termStartIndex);
    continueTransfer();
  }

  void close() {
    replicators.values().forEach(Replicator::close);
  }

  private boolean isVoter(int nodeId) {
    return log.getMembership().getRole(nodeId) == Membership.Role.VOTER;
  }

  private List<FollowerStatus> listUsableVoters() {
    return getFollowers().stream()
        .filter(follower -> follower.active() && follower.responsive() && isVoter(follower.nodeId())).toList();
  }

  private void updateReplicators(boolean probing) {
    List<Integer> nodeIds = log.getMembership().listMembers(Membership.Role.VOTER, Membership.Role.LEARNER);
    for (int nodeId : List.copyOf(replicators.keySet())) {
      if (!nodeIds.contains(nodeId)) {
        Objects.requireNonNull(replicators.remove(nodeId)).close();
      }
    }
    nodeIds.stream().filter(nodeId -> nodeId != config.nodeId())
        .forEach(nodeId -> replicators.computeIfAbsent(nodeId, _ -> new Replicator(context, nodeId, probing)));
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
    nextAnnouncementNanos = context.getNanoTime() + config.heartbeatNanos() * 3 / 4;
    var announcement = new ConsensusMessage.Announcement(log.getWatermarks().getCommit().position(), committed,
        listUsableVoters().stream().map(FollowerStatus::nodeId).toList());
    committed.listMembers(Membership.Role.READ_REPLICA).stream().filter(nodeId -> nodeId != config.nodeId())
        .forEach(nodeId -> context.outbox().send(nodeId, announcement));
  }

  private void continueTransfer() {
    boolean pastDeadline = context.getNanoTime() - transferDeadlineNanos >= 0;
    if (transferTargetId == 0) {
      if (pastDeadline && isDiskStalled()) {
        startTransfer(0, "a flush has taken " + Duration.ofNanos(log.getFlushAgeNanos()).toMillis() + " ms");
      }
    } else if (pastDeadline) {
      failedTransferCounts.merge(transferTargetId, 1, Integer::sum);
      transferTargetId = 0;
      transferDeadlineNanos = context.getNanoTime() + config.leaderStallNanos();
      context.host().requestDrain();
    } else if (!transferRequested && log.getCommittedPrefix().index() == log.getTail().getIndex()
        && Objects.requireNonNull(replicators.get(transferTargetId)).getDurable().getIndex() == log.getTail()
            .getIndex()) {
      transferRequested = true;
      context.outbox().send(transferTargetId, new ConsensusMessage.TimeoutNow());
      context.host().requestDrain();
    }
  }

  /** A handover helps only if the others are flushing, which they show by committing without this disk. */
  private boolean isDiskStalled() {
    long limitNanos = canAppend() ? config.leaderStallNanos() : 2 * config.electionTimeoutNanos();
    return log.getFlushAgeNanos() > limitNanos
        && log.getWatermarks().getCommit().getIndex() > log.getWatermarks().getDurable().getIndex();
  }

  private long appendNonces(EntryType type, List<Long> nonces) {
    return appendPayload(type, NonceList.CODEC.encode(new NonceList(nonces)));
  }
}
