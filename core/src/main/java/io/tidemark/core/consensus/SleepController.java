package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stops the consensus clock of an idle replica, so that none of its timeouts expires and it needs no timer. A sleeping
 * replica still handles every event, and no safety rule reads the clock.
 *
 * <p>
 * A leader sleeps once every follower that is up has all entries, and announces that through the
 * {@link FailureDetector}. A follower sleeps while that announcement stands and the leader's node is up.
 */
public final class SleepController {
  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final FailureDetector detector;
  private final ConsensusClock clock;
  private final Outbox outbox;
  private final RaftReplica raft;
  private Set<Integer> watchedNodeIds = Set.of();
  private Set<Integer> announcedNodeIds = Set.of();
  /** The term and the leader when the peers were last chosen, and the last index at the last activity. */
  private long term;
  private int leaderId;
  private long lastIndex;
  private long earliestSleepNanos;
  private long nextWakeRequestNanos;
  /** On the host's clock, which does not stop. */
  private long lastEntryNanos;
  private boolean peerChanged;
  private boolean peerLost;
  private boolean followersProbed;

  SleepController(ConsensusContext context, RaftReplica raft) {
    this.raft = raft;
    config = context.config();
    host = context.host();
    detector = host.getFailureDetector();
    clock = context.clock();
    outbox = context.outbox();
    earliestSleepNanos = host.getNanoTime();
    nextWakeRequestNanos = earliestSleepNanos;
    lastEntryNanos = earliestSleepNanos;
  }

  /** Returns whether the replica has no deadline, so that only an event requires a turn. */
  public boolean isAsleep() {
    return clock.isAsleep();
  }

  /** Returns whether this leader's followers are told that it sleeps, as it does again once they are current. */
  boolean isAnnounced() {
    return !announcedNodeIds.isEmpty();
  }

  /** Reports that a watched peer has gone down, or else that one is up or the watched peers have changed. */
  public void onPeersChanged(boolean isLoss) {
    peerLost |= isLoss;
    peerChanged |= !isLoss;
    host.requestDrain();
  }

  /**
   * Decides, after a turn of the replica, whether it sleeps.
   *
   * @param isCheckDue whether to do the checks that are too costly for every turn of a busy log
   */
  public void updateState(boolean isCheckDue) {
    if (peerLost) {
      peerLost = false;
      handlePeerLoss();
    }
    boolean roleChanged = raft.getTerm() != term || raft.getLeaderId() != leaderId;
    if (isCheckDue || roleChanged) {
      watchPeers();
    }
    if (roleChanged || peerChanged) {
      // The leader takes this long to find out which followers still answer.
      recordActivity(config.timeouts().getFollowerReplyTimeoutNanos());
    } else if (raft.getTail().getIndex() != lastIndex) {
      recordEntry();
    }
    Leader leader = raft.getLeader();
    if (leader != null) {
      clock.setAsleep(updateLeader(leader));
      return;
    }
    if (isAsleep() && leaderId != 0 && !detector.isUp(leaderId)) {
      // The failure detector has already waited longer than an election timeout.
      raft.onPeerDisconnected(leaderId);
    }
    clock.setAsleep(raft.isIdle() && detector.getSleepTerm(leaderId) == term);
    if (leaderId == 0) {
      wakeSleepingLeaders();
    }
  }

  /** A follower that sleeps has no timeout of its own, so it has the leader's node probed when somebody misses it. */
  public void suspectLeader() {
    if (isAsleep() && leaderId != config.nodeId()) {
      detector.suspectPeer(leaderId);
    }
  }

  void close() {
    withdrawAnnouncement();
    detector.watchPeers(Set.of());
  }

  /**
   * A leader that keeps its majority does not wake, so the loss of a rack wakes only the logs that need an election. A
   * sleeping leader without one steps down, because the failure detector has already waited for its followers.
   */
  private void handlePeerLoss() {
    Leader leader = raft.getLeader();
    if (leader == null) {
      return;
    }
    Set<Integer> upNodeIds = new TreeSet<>(Set.of(config.nodeId()));
    for (FollowerStatus follower : leader.getFollowers()) {
      if (detector.isUp(follower.nodeId())) {
        upNodeIds.add(follower.nodeId());
      } else {
        leader.markUnresponsive(follower.nodeId());
      }
    }
    if (raft.getMembership().isQuorum(upNodeIds::contains)) {
      return;
    }
    if (isAsleep()) {
      raft.onQuorumLost();
    } else {
      peerChanged = true;
    }
  }

  /**
   * A leader sleeps on the reports of one run of this replica, and does not notice a new run in the same process. That
   * run's pre-votes may not reach it: the replica's membership can lack the leader, or forbid a campaign. The node
   * still has the leader's announcement, which depends on no membership.
   */
  private void wakeSleepingLeaders() {
    long intervalNanos = config.timeouts().getWakeRequestIntervalNanos();
    if (raft.getLeaderSilenceNanos() >= intervalNanos && clock.getNanoTime() - nextWakeRequestNanos >= 0) {
      nextWakeRequestNanos = clock.getNanoTime() + intervalNanos;
      detector.listSleepingLeaders().forEach(this::requestHeartbeat);
    }
  }

  /** A round of heartbeats for a reader runs the clock, but does not withdraw the announcement. */
  private boolean updateLeader(Leader leader) {
    if (clock.getNanoTime() - earliestSleepNanos <= 0 || !raft.isIdle()) {
      return false;
    }
    List<FollowerStatus> awaited =
        leader.getFollowers().stream().filter(follower -> !isCurrentOrDown(follower)).toList();
    // After the loss of a rack, rounds for its silent nodes would be most of the cluster's messages.
    if (!awaited.stream().allMatch(follower -> detector.watchOverdueAnswer(follower.nodeId()))) {
      if (!followersProbed && !hasRecentEntry()) {
        followersProbed = true;
        awaited.forEach(follower -> detector.suspectPeer(follower.nodeId()));
      }
      return false;
    }
    if (announcedNodeIds.isEmpty()) {
      announcedNodeIds = watchedNodeIds;
      detector.announceSleep(term, announcedNodeIds);
    }
    return true;
  }

  private boolean isCurrentOrDown(FollowerStatus follower) {
    return (follower.active() && follower.responsive() && follower.durable().getIndex() == lastIndex)
        || !detector.isUp(follower.nodeId());
  }

  /** A replica without a leader keeps watching its last peers, whose failure may be the cause. */
  private void watchPeers() {
    Leader leader = raft.getLeader();
    Set<Integer> nodeIds = new TreeSet<>();
    if (leader != null) {
      leader.getFollowers().forEach(follower -> nodeIds.add(follower.nodeId()));
    } else if (raft.getLeaderId() != 0) {
      nodeIds.add(raft.getLeaderId());
      if (raft.getMembership().getRole(config.nodeId()) == Membership.Role.VOTER) {
        // An election then finds open connections, and skips the successors that are down.
        nodeIds.addAll(raft.getMembership().listMembers(Membership.Role.VOTER));
        nodeIds.remove(config.nodeId());
      }
    }
    if (raft.getLeaderId() != 0 && !nodeIds.equals(watchedNodeIds)) {
      watchedNodeIds = nodeIds;
      detector.watchPeers(nodeIds);
    }
  }

  /**
   * After an isolated entry the announcement stands, and the leader sleeps as soon as its followers are current. Rounds
   * of heartbeats and a new announcement would take more messages than the entry itself.
   */
  private void recordEntry() {
    if (announcedNodeIds.isEmpty() || hasRecentEntry()) {
      recordActivity(config.timeouts().getIdleTimeoutNanos());
    } else {
      lastIndex = raft.getTail().getIndex();
      followersProbed = false;
    }
    lastEntryNanos = host.getNanoTime();
  }

  private boolean hasRecentEntry() {
    return host.getNanoTime() - lastEntryNanos < config.timeouts().getIdleTimeoutNanos();
  }

  private void recordActivity(long awakeNanos) {
    term = raft.getTerm();
    leaderId = raft.getLeaderId();
    lastIndex = raft.getTail().getIndex();
    earliestSleepNanos = clock.getNanoTime() + Math.max(awakeNanos, earliestSleepNanos - clock.getNanoTime());
    peerChanged = false;
    followersProbed = false;
    withdrawAnnouncement();
  }

  private void withdrawAnnouncement() {
    if (!announcedNodeIds.isEmpty()) {
      detector.withdrawSleep(announcedNodeIds);
      announcedNodeIds = Set.of();
    }
  }

  /**
   * Makes {@code nodeId} send a round of heartbeats if it leads, whatever its term. The request is a pre-vote of round
   * 0, which no campaign uses, for an empty log, which takes precedence over no candidate that has an entry.
   */
  private void requestHeartbeat(int nodeId) {
    outbox.send(nodeId, new ConsensusMessage.PreVoteRequest(0, 0, 0, false));
  }
}
