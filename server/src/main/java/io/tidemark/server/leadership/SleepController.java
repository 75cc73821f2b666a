package io.tidemark.server.leadership;

import io.tidemark.core.consensus.ConsensusConfig;
import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.server.peer.PeerMonitor;
import io.tidemark.transport.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Stops the consensus clock of an idle replica, so that none of its timeouts expires and it needs no timer. A sleeping
 * replica still handles every event, and no safety rule reads the clock.
 *
 * <p>
 * A leader sleeps once every follower that is up has all entries, and announces that through the {@link PeerMonitor}.
 * A follower sleeps while that announcement stands and the leader's node is up. Used on the replica's event loop.
 */
public final class SleepController {
  private final ConsensusConfig config;
  private final PeerMonitor monitor;
  private final EventLoop eventLoop;
  private final PeerMonitor.Watcher watcher;
  private final Runnable onAnnouncementChanged;
  private Set<Integer> watchedNodeIds = Set.of();
  private Set<Integer> announcedNodeIds = Set.of();
  private boolean asleep;
  private long sleepStartNanos;
  private long totalSleepNanos;
  /** The term and the leader when the peers were last chosen, and the last index at the last activity. */
  private long term;
  private int leaderId;
  private long lastIndex;
  private long earliestSleepNanos;
  private long nextWakeRequestNanos;
  /** On the event loop's clock, which does not stop. */
  private long lastEntryNanos;
  private boolean peerChanged;
  private boolean peerLost;
  private boolean followersProbed;

  /** {@code requestDrain} must lead to a call of {@link #updateState}. */
  public SleepController(ConsensusConfig config, PeerMonitor monitor, EventLoop eventLoop, Runnable requestDrain) {
    this.config = config;
    this.monitor = monitor;
    this.eventLoop = eventLoop;
    earliestSleepNanos = eventLoop.getNanoTime();
    nextWakeRequestNanos = earliestSleepNanos;
    lastEntryNanos = earliestSleepNanos;
    onAnnouncementChanged = () -> eventLoop.execute(requestDrain);
    watcher = isLoss -> eventLoop.execute(() -> {
      peerLost |= isLoss;
      peerChanged |= !isLoss;
      requestDrain.run();
    });
    monitor.addSleepListener(config.logId(), onAnnouncementChanged);
  }

  public boolean isAsleep() {
    return asleep;
  }

  /** Returns the consensus clock: the monotonic clock without the time spent asleep. */
  public long getNanoTime() {
    return (asleep ? sleepStartNanos : eventLoop.getNanoTime()) - totalSleepNanos;
  }

  /**
   * Decides, after a turn of the replica, whether it sleeps.
   *
   * @param isCheckDue whether to do the checks that are too costly for every turn of a busy log
   */
  public void updateState(RaftReplica raft, boolean isCheckDue) {
    if (peerLost) {
      peerLost = false;
      handlePeerLoss(raft);
    }
    boolean roleChanged = raft.getTerm() != term || raft.getLeaderId() != leaderId;
    if (isCheckDue || roleChanged) {
      watchPeers(raft);
    }
    if (roleChanged || peerChanged) {
      // The leader takes this long to find out which followers still answer.
      recordActivity(raft, config.timeouts().getFollowerReplyTimeoutNanos());
    } else if (raft.getTail().getIndex() != lastIndex) {
      recordEntry(raft);
    }
    Leader leader = raft.getLeader();
    if (leader != null) {
      setAsleep(updateLeader(raft, leader));
      return;
    }
    if (asleep && leaderId != 0 && !monitor.isUp(leaderId)) {
      // The monitor has already waited longer than an election timeout.
      raft.onPeerDisconnected(leaderId);
    }
    setAsleep(raft.isIdle() && monitor.getSleepTerm(leaderId, config.logId()) == term);
    if (leaderId == 0) {
      wakeSleepingLeaders(raft);
    }
  }

  /** A follower that sleeps has no timeout of its own, so it has the leader's node probed when somebody misses it. */
  public void suspectLeader() {
    if (asleep && leaderId != config.nodeId()) {
      monitor.suspectPeer(leaderId);
    }
  }

  public void close() {
    withdrawAnnouncement();
    monitor.removeSleepListener(config.logId(), onAnnouncementChanged);
    monitor.watchPeers(this, Set.of(), _ -> {});
  }

  /**
   * A leader that keeps its majority does not wake, so the loss of a rack wakes only the logs that need an election. A
   * sleeping leader without one steps down, because the monitor has already waited for its followers.
   */
  private void handlePeerLoss(RaftReplica raft) {
    Leader leader = raft.getLeader();
    if (leader == null) {
      return;
    }
    Set<Integer> upNodeIds = new TreeSet<>(Set.of(config.nodeId()));
    for (FollowerStatus follower : leader.getFollowers()) {
      if (monitor.isUp(follower.nodeId())) {
        upNodeIds.add(follower.nodeId());
      } else {
        leader.markUnresponsive(follower.nodeId());
      }
    }
    if (raft.getMembership().isQuorum(upNodeIds::contains)) {
      return;
    }
    if (asleep) {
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
  private void wakeSleepingLeaders(RaftReplica raft) {
    long intervalNanos = config.timeouts().getWakeRequestIntervalNanos();
    if (raft.getLeaderSilenceNanos() >= intervalNanos && getNanoTime() - nextWakeRequestNanos >= 0) {
      nextWakeRequestNanos = getNanoTime() + intervalNanos;
      monitor.listSleepingLeaders(config.logId()).forEach(raft::requestHeartbeat);
    }
  }

  /** A round of heartbeats for a reader runs the clock, but does not withdraw the announcement. */
  private boolean updateLeader(RaftReplica raft, Leader leader) {
    if (getNanoTime() - earliestSleepNanos <= 0 || !raft.isIdle()) {
      return false;
    }
    List<FollowerStatus> awaited =
        leader.getFollowers().stream().filter(follower -> !isCurrentOrDown(follower)).toList();
    if (!awaited.isEmpty()) {
      if (!followersProbed && !hasRecentEntry()) {
        followersProbed = true;
        awaited.forEach(follower -> monitor.suspectPeer(follower.nodeId()));
      }
      return false;
    }
    if (announcedNodeIds.isEmpty()) {
      announcedNodeIds = watchedNodeIds;
      monitor.announceSleep(config.logId(), term, announcedNodeIds, eventLoop, () -> watcher.onPeersChanged(false));
    }
    return true;
  }

  private boolean isCurrentOrDown(FollowerStatus follower) {
    return (follower.active() && follower.responsive() && follower.durable().getIndex() == lastIndex)
        || !monitor.isUp(follower.nodeId());
  }

  /** A replica without a leader keeps watching its last peers, whose failure may be the cause. */
  private void watchPeers(RaftReplica raft) {
    Leader leader = raft.getLeader();
    Set<Integer> nodeIds = new TreeSet<>();
    if (leader != null) {
      leader.getFollowers().forEach(follower -> nodeIds.add(follower.nodeId()));
    } else if (raft.getLeaderId() != 0) {
      nodeIds.add(raft.getLeaderId());
    }
    if (raft.getLeaderId() != 0 && !nodeIds.equals(watchedNodeIds)) {
      watchedNodeIds = nodeIds;
      monitor.watchPeers(this, nodeIds, watcher);
    }
  }

  /**
   * After an isolated entry the announcement stands, and the leader sleeps as soon as its followers are current. Rounds
   * of heartbeats and a new announcement would take more messages than the entry itself.
   */
  private void recordEntry(RaftReplica raft) {
    if (announcedNodeIds.isEmpty() || hasRecentEntry()) {
      recordActivity(raft, config.timeouts().getIdleTimeoutNanos());
    } else {
      lastIndex = raft.getTail().getIndex();
      followersProbed = false;
    }
    lastEntryNanos = eventLoop.getNanoTime();
  }

  private boolean hasRecentEntry() {
    return eventLoop.getNanoTime() - lastEntryNanos < config.timeouts().getIdleTimeoutNanos();
  }

  private void recordActivity(RaftReplica raft, long awakeNanos) {
    term = raft.getTerm();
    leaderId = raft.getLeaderId();
    lastIndex = raft.getTail().getIndex();
    earliestSleepNanos = getNanoTime() + Math.max(awakeNanos, earliestSleepNanos - getNanoTime());
    peerChanged = false;
    followersProbed = false;
    withdrawAnnouncement();
  }

  private void withdrawAnnouncement() {
    if (!announcedNodeIds.isEmpty()) {
      monitor.withdrawSleep(config.logId(), announcedNodeIds);
      announcedNodeIds = Set.of();
    }
  }

  private void setAsleep(boolean value) {
    if (value && !asleep) {
      sleepStartNanos = eventLoop.getNanoTime();
    } else if (asleep && !value) {
      totalSleepNanos += eventLoop.getNanoTime() - sleepStartNanos;
    }
    asleep = value;
  }
}
