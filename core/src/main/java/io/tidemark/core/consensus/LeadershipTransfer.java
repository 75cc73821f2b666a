package io.tidemark.core.consensus;

import io.tidemark.core.leadership.LeadershipInput;
import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.protocol.message.ConsensusMessage;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
/** Carries out the transfers of one term's leadership, and remembers how they ended. It uses the host's clock. */
public final class LeadershipTransfer {
  /** Appends stop until the successor has every entry, so it may lag the commit point by no more than this. */
  private static final int MAX_SUCCESSOR_LAG_ENTRIES = 64;
  /** A restarted JVM is still compiling the data path for about this long. */
  private static final long WARM_UP_NANOS = Duration.ofSeconds(30).toNanos();

  private final ConsensusContext context;
  private final ReplicaHost host;
  private final ReplicaLog log;
  private final Leader leader;
  /** A follower that this leader reaches may be unable to win an election, so repeated transfers change the target. */
  private final Map<Integer, Integer> failedTransferCounts = new TreeMap<>();
  /** For each target of a failed transfer, the end of the log at that time. */
  private final Map<Integer, Long> failedIndexesByFollower = new TreeMap<>();
  private final Map<Integer, Long> warmUpEndNanosByFollower = new TreeMap<>();
  private LeadershipInput.TransferPhase phase = LeadershipInput.TransferPhase.NONE;
  private int targetId;
  /** Whether the target is told to campaign at the deadline even if it lacks entries. */
  private boolean forced;
  private long deadlineNanos;
  private long failureNanos;

  LeadershipTransfer(ConsensusContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
    host = context.host();
    log = context.log();
  }

  /** Returns the follower to which leadership is being handed, or 0. */
  public int getTargetId() {
    return targetId;
  }

  /**
   * Returns whether the node answers, but is so far behind that a transfer to it would delay appends, or still lacks
   * the entries for which a transfer has waited in vain.
   */
  public boolean isCatchingUp(int nodeId) {
    long requiredIndex = Math.max(log.getCommittedPrefix().index() - MAX_SUCCESSOR_LAG_ENTRIES,
        failedIndexesByFollower.getOrDefault(nodeId, 0L));
    return leader.findFollower(nodeId)
        .filter(follower -> follower.responsive() && follower.durable().getIndex() < requiredIndex)
        .isPresent();
  }

  boolean isInProgress() {
    return targetId != 0;
  }

  LeadershipInput.TransferPhase getPhase() {
    return phase;
  }

  /** Returns the time since a transfer last timed out, or {@link Long#MAX_VALUE}. */
  long getNanosSinceFailure() {
    return failedTransferCounts.isEmpty() ? Long.MAX_VALUE : host.getNanoTime() - failureNanos;
  }

  int getFailedTransferCount(int followerId) {
    return failedTransferCounts.getOrDefault(followerId, 0);
  }

  long getRemainingWarmUpNanos(int followerId) {
    long now = host.getNanoTime();
    return Math.max(0, warmUpEndNanosByFollower.getOrDefault(followerId, now) - now);
  }

  void recordRestart(int followerId) {
    warmUpEndNanosByFollower.put(followerId, host.getNanoTime() + WARM_UP_NANOS);
  }

  /** Stops appending, and hands the leadership to an active voter once that has every entry. */
  void startTransfer(int nodeId, LeadershipReason reason) {
    // A repeated request must not extend the time for which appends wait.
    if (nodeId != targetId) {
      targetId = nodeId;
      // A slow leader can need longer than any timeout for the uncommitted entries. Their clients send them again.
      forced = reason.isSlowLeader();
      restartTimeout();
      host.reportEvent(ReplicaEvent.TRANSFER_STARTED, "to node " + nodeId + ": " + reason.getDescription());
      enterPhase(LeadershipInput.TransferPhase.WAITING_FOR_TARGET);
    }
  }

  /** Tells the target to campaign once it is ready, or ends a transfer that has timed out. */
  void continueTransfer() {
    if (!isInProgress()) {
      return;
    }
    boolean isWaiting = phase == LeadershipInput.TransferPhase.WAITING_FOR_TARGET;
    long lastIndex = log.getTail().getIndex();
    if (host.getNanoTime() - deadlineNanos < 0) {
      if (isWaiting && log.getCommittedPrefix().index() == lastIndex
          && leader.findFollower(targetId).orElseThrow().durable().getIndex() == lastIndex) {
        requestCampaign();
      }
    } else if (isWaiting && forced) {
      restartTimeout();
      requestCampaign();
    } else {
      failedTransferCounts.merge(targetId, 1, Integer::sum);
      failedIndexesByFollower.put(targetId, lastIndex);
      failureNanos = host.getNanoTime();
      targetId = 0;
      enterPhase(LeadershipInput.TransferPhase.NONE);
    }
  }

  private void requestCampaign() {
    context.outbox().send(targetId, new ConsensusMessage.TimeoutNow());
    enterPhase(LeadershipInput.TransferPhase.CAMPAIGN_REQUESTED);
  }

  private void restartTimeout() {
    deadlineNanos = host.getNanoTime() + context.config().timeouts().getTransferTimeoutNanos();
  }

  private void enterPhase(LeadershipInput.TransferPhase next) {
    phase = next;
    host.requestDrain();
  }
}
