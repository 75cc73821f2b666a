package io.tidemark.core.consensus;

import io.tidemark.core.Invariants;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogStorage;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.watermark.LocalFloor;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group: routes events to its current role and changes roles. Events only record what happened;
 * {@link #drain} then does the work once for all of them, which is what batches messages and flushes.
 */
public final class RaftReplica {
  private final ConsensusContext context;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final RestartGuard guard;
  private final SnapshotRecovery snapshots;
  private final StateMachine stateMachine;
  private final Applier applier;
  private final Election election;
  private final ReadBarriers barriers;
  private final ReadReplicaStreams readReplicaStreams;

  private final LeaderContact contact;
  private final LeadershipController leadership;
  private final SleepController sleep;
  private @Nullable Leader leader;

  /** Starts a replica. {@code founding} is true only in the run for which the log was created. */
  public RaftReplica(ConsensusConfig config, ReplicaHost host, LogStorage storage, RecoveredLog recovered,
      DurabilityMarkerStore durabilityMarkerStore, StateMachine stateMachine, boolean founding) {
    this.config = config;
    log = new ReplicaLog(config, host, storage, recovered);
    ActivationTable activations = new ActivationTable(log);
    guard = new RestartGuard(config, host, log, activations, durabilityMarkerStore);
    Outbox outbox = new Outbox(config, host, log, guard);
    context = new ConsensusContext(config, host, log, activations, guard, outbox, new ConsensusClock(host),
        new CheckpointTransfers(host, outbox));
    snapshots = new SnapshotRecovery(context);
    this.stateMachine = stateMachine;
    applier = new Applier(context, stateMachine, recovered.checkpoint());
    election = new Election(context, stateMachine);
    barriers = new ReadBarriers(context);
    readReplicaStreams = new ReadReplicaStreams(context, applier);
    contact = new LeaderContact(context, applier);
    leadership = new LeadershipController(context, this);
    sleep = new SleepController(context, this);
    guard.start(founding);
  }

  public Watermarks getWatermarks() {
    return log.getWatermarks();
  }

  public SegmentTable getSegments() {
    return log.getSegments();
  }

  /** Returns whether records that end at {@code endBytePosition} must wait for the deletion of segments. */
  public boolean mustReclaimBefore(long endBytePosition) {
    boolean mustWait = applier.mustReclaimBefore(endBytePosition, 0);
    if (mustWait && leader != null) {
      leader.getWatchdog().recordWaitForDeletion();
    }
    return mustWait;
  }

  /** Lets the replica delete its segments below a committed floor that it has not applied yet. */
  public void learnFloor(long offset) {
    applier.learnFloor(offset);
  }

  public LogTail getTail() {
    return log.getTail();
  }

  public long getTerm() {
    return log.getTerm();
  }

  /** Returns the prefix of this replica's own log that is known to be committed. */
  public LogPosition getCommittedPrefix() {
    return log.getCommittedPrefix();
  }

  /** Returns the membership that decides quorums here: the newest that this replica knows, committed or not. */
  public Membership getMembership() {
    return log.getMembership();
  }

  public Membership getCommittedMembership() {
    return log.getMemberships().getCommitted();
  }

  public MembershipStatus getMembershipStatus() {
    return leader != null
        ? leader.getMembershipChange().getStatus()
        : MembershipStatus.of(log.getMemberships().getCommitted());
  }

  public ReplicaStatus.State getState() {
    if (context.isReadReplica()) {
      return ReplicaStatus.State.READ_REPLICA;
    }
    if (guard.isActive()) {
      return ReplicaStatus.State.ACTIVE;
    }
    return isLost() ? ReplicaStatus.State.LOST : ReplicaStatus.State.RECOVERING;
  }

  /** Returns the leader role, if this replica has it. */
  public @Nullable Leader getLeader() {
    return leader;
  }

  public LeadershipController getLeadership() {
    return leadership;
  }

  public SleepController getSleep() {
    return sleep;
  }

  /** Returns the leader that this replica is in contact with, or 0. */
  public int getLeaderId() {
    return leader != null ? config.nodeId() : contact.getLeaderId();
  }

  /** Returns how long this replica has been without a leader, or without a message from it. */
  public long getLeaderSilenceNanos() {
    return leader != null ? 0 : contact.getSilenceNanos();
  }

  /** After a restart or an install, the applied floor can be below the local floor until replay catches up. */
  public boolean canServeReads() {
    return (guard.isActive() || (context.isReadReplica() && guard.isHistoryConfirmed())) && !guard.isRevoked()
        && !guard.mayBeOfOtherHistory() && LocalFloor.of(getSegments()).covers(getWatermarks().getLocalFloor());
  }

  /** Returns whether the durability marker has shown that the disk is not from the replica's last activation. */
  public boolean mayBeOfOtherHistory() {
    return guard.mayBeOfOtherHistory();
  }

  /**
   * Returns whether the durability or persistent marker has shown that the voters have changed since the disk's last
   * entry.
   */
  public boolean isRemoved() {
    return guard.isRemoved();
  }

  public boolean isWaitingForSnapshots() {
    return guard.isWaitingForSnapshots() || snapshots.isFetching();
  }

  /** Returns whether the replica counts toward quorums, but has yet to find that it holds every stored snapshot. */
  public boolean mayLackSnapshots() {
    return snapshots.isPending();
  }

  /** Like {@link #getState}, but a replica whose disk may be new is recovering until it has the stored snapshots. */
  public ReplicaStatus.State getReportedState() {
    boolean isRecovering =
        snapshots.isFetching() || (snapshots.isPending() && guard.hasProof(ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION));
    return isRecovering && !context.isReadReplica() ? ReplicaStatus.State.RECOVERING : getState();
  }

  /** Returns whether the replica started without its state, and has no proof yet other than an operator's trust. */
  public boolean isLost() {
    return log.getHardState().lost();
  }

  /**
   * Returns whether the durability marker has shown that the disk was restored or damaged since the replica was last
   * active.
   */
  public boolean isRolledBack() {
    return log.getHardState().isRolledBack();
  }

  /** Returns whether the replica has asked its peers for long enough to tell that no active majority is reachable. */
  public boolean lacksActiveQuorum() {
    return getLeaderSilenceNanos() >= election.getSilenceTimeoutNanos() && !election.hasActiveQuorumOfPeers();
  }

  /** Returns the peers that answer this replica's pre-votes with a log of another history. */
  public List<Integer> findDivergedPeers() {
    return election.findDivergedPeers();
  }

  /** Returns the peers that do not answer this replica's pre-votes. */
  public List<Integer> findSilentPeers() {
    return election.findSilentPeers();
  }

  /**
   * Returns whether the replica has a leader and waits for nothing, so that it may sleep. A leader's
   * followers may still be behind. A log with read replicas is never idle, because their streams depend on timers.
   */
  public boolean isIdle() {
    long lastIndex = log.getTail().getIndex();
    return getWatermarks().getVisible().getIndex() == lastIndex && getWatermarks().getDurable().getIndex() == lastIndex
        && getWatermarks().getCommit().getIndex() == lastIndex && log.getHardState().equals(log.getDurableHardState())
        && getLeaderId() != 0 && canServeReads() && barriers.isEmpty() && (leader == null || leader.isSettled())
        && getMembership().readReplicas().isEmpty();
  }

  /** Returns when, on the host's clock, {@link #drain} must run next without an event, unless the replica sleeps. */
  public long getDeadlineNanos() {
    long deadlineNanos = leader != null ? leader.getDeadlineNanos() : election.getTimer().getDeadlineNanos();
    return context.clock().toHostNanos(deadlineNanos);
  }

  /** Calls back with true once the visible point covers all that is committed now, or with false after a timeout. */
  public void addReadBarrier(Consumer<Boolean> onDone) {
    barriers.addBarrier(onDone);
  }

  /** Reads visible entries as {@link LogStorage#readEntries} does, but may call back at once. */
  public void readVisibleEntries(ReadTarget target, int maxBytes, Consumer<List<Entry>> onRead) {
    log.readEntries(target, getWatermarks().getVisible().getIndex(), maxBytes, onRead);
  }

  public boolean isDiskHung() {
    return log.getFlushAgeNanos() >= FollowerStatus.HUNG_FLUSH_NANOS;
  }

  /** Returns the size of the entries that wait for the disk. */
  public long getUnflushedBytes() {
    return log.getUnflushedBytes();
  }

  /** Returns whether a read of {@code target} needs no disk. */
  public boolean isCached(ReadTarget target) {
    return log.isCached(target);
  }

  /** Like {@link #readVisibleEntries}, but up to a peer's {@code committed}, and only from that peer's history. */
  public void readCommittedEntries(ReadTarget target, LogPosition committed, int maxBytes,
      Consumer<List<Entry>> onRead) {
    boolean isCurrent = canServeReads() && getLeaderId() != 0;
    log.readEntries(target, log.findSharedIndex(committed, isCurrent), maxBytes, onRead);
  }

  /**
   * Makes the replica active without proof that its disk is current, or ends its wait for snapshots.
   *
   * @param decision the command that records this, which every leader that counts the replica appends first
   * @param requiredPosition the end of the most complete reachable log; the replica votes for no candidate with less
   * @param highestTerm the highest term of a reachable voter
   */
  public void trustDisk(LogRequest.Control decision, LogPosition requiredPosition, long highestTerm) {
    if (getLeaderId() != 0) {
      snapshots.cancelWait();
    } else {
      election.onDiskTrusted(highestTerm);
    }
    guard.trustDisk(decision, requiredPosition);
  }

  /** Returns whether {@link #trustDisk} is still the replica's only proof. */
  public boolean isTrusted() {
    return guard.getTrustDecision().isPresent();
  }

  /** Lets the effect of {@link #trustDisk} survive a restart, once its decision record is committed. */
  public void onTrustRecorded() {
    guard.onTrustRecorded();
  }

  /** Handles a message. {@code entries} is its verified payload. */
  public void onMessage(int senderId, PeerMessage.Consensus envelope, List<Entry> entries) {
    // Any other node may be a member: this replica's membership can be older than the sender's.
    if (senderId == config.nodeId() || guard.isRevoked()) {
      return;
    }
    if (getMembership().getRole(senderId) != Membership.Role.READ_REPLICA) {
      context.outbox().getLastSeenNonces().put(senderId, envelope.senderNonce());
    }
    if (envelope.term() > log.getTerm() && !(envelope.body() instanceof ConsensusMessage.PreVoteRequest)) {
      stepDown("node " + senderId + " is in term " + envelope.term());
      election.onTermAdvanced();
      log.saveHardState(log.getHardState().withVote(envelope.term(), false));
    }
    boolean currentTerm = envelope.term() == log.getTerm();
    switch (envelope.body()) {
      case ConsensusMessage.PreVoteRequest request -> {
        sleep.suspectLeader();
        if (leader == null && senderId == getLeaderId() && currentTerm && request.round() > 0) {
          // The leader has stepped down.
          contact.markDisconnected();
        }
        election.onPreVoteRequest(senderId, envelope, request, hasLiveLeader());
        if (leader != null) {
          // The sender misses heartbeats, and a leader whose clock is stopped would send none.
          leader.requestRound();
        } else if (request.transfer() && currentTerm) {
          election.takeOverTransfer(request);
        }
      }
      case ConsensusMessage.PreVoteReply reply -> election.onPreVoteReply(senderId, envelope, reply);
      case ConsensusMessage.VoteRequest request when currentTerm -> election.onVoteRequest(senderId, envelope, request);
      case ConsensusMessage.Vote vote when currentTerm -> election.onVote(senderId, envelope, vote);
      case ConsensusMessage.FromLeader message when currentTerm -> followLeader(senderId, envelope, message, entries);
      case ConsensusMessage.Heartbeat _,ConsensusMessage.Announcement _ ->
          context.outbox().send(senderId, new ConsensusMessage.StaleTerm());
      case ConsensusMessage.CheckpointTransfer message -> context.transfers().onMessage(senderId, message);
      case ConsensusMessage.EntryStream message ->
          readReplicaStreams.onMessage(senderId, message, entries, leader != null);
      case ConsensusMessage.ToLeader message when currentTerm && leader != null -> {
        Objects.requireNonNull(leader).onMessage(senderId, envelope, message);
        if (!sleep.isAnnounced()) {
          // The leader has requested a turn if it needs one, and its timer runs.
          return;
        }
      }
      default -> {
        // The message belongs to an earlier term or role.
      }
    }
    context.host().requestDrain();
  }

  /** Counts the arriving bytes of a large frame, of any log, as contact with the peer whose messages wait behind it. */
  public void onFrameProgress(int nodeId, long frameAgeNanos) {
    if (leader != null) {
      leader.onFrameProgress(nodeId, frameAgeNanos);
    } else if (contact.acceptFrameProgress(nodeId, frameAgeNanos)) {
      election.onLeaderMessage(nodeId);
    }
  }

  /** A closed connection usually means that the peer's process has died, so no timeout is needed to replace it. */
  public void onPeerDisconnected(int nodeId) {
    if (leader != null) {
      leader.onPeerDisconnected(nodeId);
    } else if (getLeaderId() == nodeId) {
      contact.markDisconnected();
      election.onLeaderLost(nodeId);
      context.host().requestDrain();
    }
  }

  /** Ends the leadership without a timeout, because the failure detector reaches no majority. */
  void onQuorumLost() {
    stepDown("the nodes of a majority are down");
    context.host().requestDrain();
  }

  /**
   * Does the work that events and time have made due.
   *
   * @param appendEntries runs after committed entries are applied, and may append through {@link #getLeader()}
   */
  public void drain(Runnable appendEntries) {
    log.planFlush();
    updateRole();
    if (leader != null) {
      leader.advanceCommit();
    }
    applier.applyCommittedEntries();
    guard.refresh();
    if (context.isReadReplica()) {
      guard.refreshReadReplicaDurabilityMarker(getLeaderId() != 0);
    }
    snapshots.refresh(getLeaderId() != 0);
    if (leader != null) {
      leader.continueMembershipChange();
    }
    appendEntries.run();
    log.startFlush(this::onFlushCompleted);
    sendMessages();
    barriers.completeBarriers(getWatermarks().getVisible(), canServeReads());
    applier.reclaimSegments();
    context.transfers().discardExpiredParts();
    log.trimCache(findUnneededIndex());
  }

  public void close() {
    stepDown("the replica is stopping");
    sleep.close();
    election.getTimer().releasePermit();
    barriers.failAll();
    contact.close();
    readReplicaStreams.close();
    applier.close();
    log.close();
  }

  private void updateRole() {
    if (leader != null && !leader.hasQuorum()) {
      stepDown("no majority of active replicas answers");
    } else if (leader != null) {
      leadership.checkLeader(leader);
    }
    if (leader != null) {
      return;
    }
    long waitNanos = contact.findBacklogWaitNanos(config.timeouts().getElectionTimeoutNanos());
    if (waitNanos > 0) {
      election.getTimer().postponeTimeout(waitNanos);
    }
    Optional<VoteTally> tally = election.findWonTally();
    if (tally.isPresent()) {
      election.onOwnLeadershipChanged();
      leader = new Leader(context, stateMachine, barriers, tally.get());
      context.host().reportEvent(ReplicaEvent.ELECTED, "term " + log.getTerm());
    } else if (election.getTimer().pollRound()) {
      contact.markDisconnected();
      election.startPreVote(false);
    }
  }

  private void sendMessages() {
    // A read replica's disk has no proof. Only a commit point of this term shows that it is of a discarded history.
    if (getLeaderId() != 0
        && (!context.isReadReplica() || getWatermarks().getCommit().position().term() == log.getTerm())) {
      barriers.startRequest().ifPresent(requestId -> {
        if (leader != null) {
          leader.addReadRequest(config.nodeId(), config.nonce(), requestId);
        } else {
          context.outbox().send(getLeaderId(), new ConsensusMessage.ReadIndexRequest(requestId));
        }
      });
    }
    if (leader != null) {
      leader.sendMessages();
    } else {
      contact.sendProgress(isCoalescingWithoutReaders());
    }
    readReplicaStreams.sendMessages(leader != null);
  }

  /** Returns the index up to which nobody is expected to read. The cached entries of many logs lengthen GC pauses. */
  private long findUnneededIndex() {
    if (!isCoalescingWithoutReaders()) {
      return 0;
    }
    return Math.min(getWatermarks().getVisible().getIndex(),
        leader == null ? Long.MAX_VALUE : leader.findLowestDurableIndex());
  }

  private boolean isCoalescingWithoutReaders() {
    return context.host().isCoalescing() && !context.host().hasReaders() && barriers.isEmpty()
        && getMembership().readReplicas().isEmpty();
  }

  private void followLeader(int leaderId, PeerMessage.Consensus envelope, ConsensusMessage.FromLeader message,
      List<Entry> entries) {
    Follower follower = contact.recordMessage(leaderId, message);
    Invariants.checkInvariant(leader == null && follower.getLeaderId() == leaderId,
        "node %s is a second leader of term %s", leaderId, log.getTerm());
    if (contact.getLeaderId() != 0) {
      election.onLeaderMessage(leaderId);
    }
    if (follower.detectUnverifiableDisk(envelope, message) || follower.detectAbandonedHistory(message)) {
      return;
    }
    switch (message) {
      case ConsensusMessage.ReadIndexReply reply -> barriers.onReply(reply);
      case ConsensusMessage.Announcement announcement -> readReplicaStreams.onAnnouncement(leaderId, announcement);
      case ConsensusMessage.TimeoutNow _ -> election.startPreVote(true);
      default -> follower.onReplicationMessage(envelope, entries);
    }
  }

  private void onFlushCompleted() {
    guard.refresh();
    election.onFlushCompleted();
    if (!context.host().isCoalescing() || !guard.isActive() || getLeaderId() == 0
        || getWatermarks().getCommit().getIndex() >= getWatermarks().getDurable().getIndex()
        || (leader != null && leader.isCommitDue())) {
      context.host().requestDrain();
    } else if (leader == null) {
      // The commit of the flushed entries causes a turn, and only this report cannot wait for it.
      contact.sendProgress(isCoalescingWithoutReaders());
    }
  }

  private boolean hasLiveLeader() {
    long timeoutNanos = config.timeouts().getLiveLeaderTimeoutNanos();
    return getLeaderId() != 0
        && (getLeaderSilenceNanos() < timeoutNanos || contact.findBacklogWaitNanos(timeoutNanos) > 0);
  }

  void stepDown(String reason) {
    if (leader != null) {
      leader.close();
      leader = null;
      contact.resetSilence();
      election.onOwnLeadershipChanged();
      context.host().reportEvent(ReplicaEvent.STEPPED_DOWN, reason);
    }
  }
}
