package io.tidemark.core.consensus;

import io.tidemark.protocol.message.ConsensusMessage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Hands the leadership of one term to a follower: on request, or because the leader's disk has stalled. */
public final class LeadershipTransfer {
  /** Appends stop until the successor has every entry, so it may lag the commit point by no more than this. */
  private static final int MAX_SUCCESSOR_LAG_ENTRIES = 64;
  /** A restarted JVM is still compiling the data path for about this long. */
  private static final long WARM_UP_MILLIS = Duration.ofSeconds(30).toMillis();

  private final ConsensusContext context;
  private final ConsensusConfig config;
  private final ReplicaLog log;
  private final Leader leader;
  /** A follower that this leader reaches may be unable to win an election, so repeated transfers change the target. */
  private final Map<Integer, Integer> failedTransferCounts = new TreeMap<>();
  /** For each target of a failed transfer, the end of the log at that time. */
  private final Map<Integer, Long> failedIndexesByFollower = new TreeMap<>();
  private final Map<Integer, Long> restartMillisByFollower = new TreeMap<>();

  private int targetId;
  private boolean campaignRequested;
  /** The timeout of the current transfer. Without one, the earliest time at which a stall may start the next. */
  private long deadlineNanos;
  /** Whether the others have committed entries that this disk lacks, and since when without interruption. */
  private boolean behindCommit;
  private long behindSinceNanos;

  LeadershipTransfer(ConsensusContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
    config = context.config();
    log = context.log();
    deadlineNanos = context.getNanoTime();
  }

  /** Returns the follower to which leadership is being handed, or 0. */
  public int getTargetId() {
    return targetId;
  }

  /**
   * Stops appending and hands leadership to a follower once that has every entry.
   *
   * @param nodeId the follower, or 0 for the most current of those with the fewest failed transfers
   * @return false if there is no such voter that is active and responsive
   */
  public boolean startTransfer(int nodeId, String reason) {
    Optional<FollowerStatus> target = leader.listUsableVoters().stream()
        .filter(follower -> nodeId == 0 || follower.nodeId() == nodeId)
        .max(Comparator.<FollowerStatus>comparingInt(
            follower -> -failedTransferCounts.getOrDefault(follower.nodeId(), 0))
            .thenComparingLong(follower -> follower.durable().getIndex()));
    // A repeated request must not extend the time for which appends wait.
    target.filter(follower -> follower.nodeId() != targetId).ifPresent(follower -> {
      targetId = follower.nodeId();
      campaignRequested = false;
      deadlineNanos = context.getNanoTime() + config.timeouts().getTransferTimeoutNanos();
      context.host().reportEvent(ReplicaEvent.TRANSFER_STARTED, "to node " + targetId + ": " + reason);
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
    List<Integer> currentIds = leader.listUsableVoters().stream().map(FollowerStatus::nodeId)
        .filter(nodeId -> eligibleIds.contains(nodeId) && !isCatchingUp(nodeId)).toList();
    long warmBeforeMillis = getUptimeMillis() - WARM_UP_MILLIS;
    List<Integer> warmIds = currentIds.stream()
        .filter(nodeId -> restartMillisByFollower.getOrDefault(nodeId, Long.MIN_VALUE) < warmBeforeMillis).toList();
    return warmIds.isEmpty()
        ? currentIds.stream().min(Comparator.comparing(restartMillisByFollower::get))
        : Optional.of(warmIds.get(Math.floorMod(rotation, warmIds.size())));
  }

  /** Returns whether no transfer is in progress, and appends have had their turn since the last one failed. */
  public boolean isIdle() {
    return targetId == 0 && context.getNanoTime() - deadlineNanos >= 0;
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

  /** Returns whether a transfer is in progress whose target has yet to be told to campaign. */
  boolean isWaitingForTarget() {
    return isInProgress() && !campaignRequested;
  }

  void recordRestart(int followerId) {
    restartMillisByFollower.put(followerId, getUptimeMillis());
  }

  private long getUptimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(context.host().getUptimeNanos());
  }

  /** Starts a transfer if the disk has stalled, or ends one that has timed out, or tells its target to campaign. */
  void continueTransfer() {
    updateDiskLag();
    boolean pastDeadline = context.getNanoTime() - deadlineNanos >= 0;
    if (targetId == 0) {
      if (pastDeadline && isDiskStalled()) {
        startTransfer(0, "a flush has taken " + Duration.ofNanos(log.getFlushAgeNanos()).toMillis() + " ms");
      }
    } else if (pastDeadline) {
      failedTransferCounts.merge(targetId, 1, Integer::sum);
      failedIndexesByFollower.put(targetId, log.getTail().getIndex());
      targetId = 0;
      deadlineNanos = context.getNanoTime() + config.timeouts().getTransferBackoffNanos();
      context.host().requestDrain();
    } else if (!campaignRequested && log.getCommittedPrefix().index() == log.getTail().getIndex()
        && leader.findFollower(targetId).orElseThrow().durable().getIndex() == log.getTail().getIndex()) {
      campaignRequested = true;
      context.outbox().send(targetId, new ConsensusMessage.TimeoutNow());
      context.host().requestDrain();
    }
  }

  private void updateDiskLag() {
    if (!behindCommit) {
      behindSinceNanos = context.getNanoTime();
    }
    behindCommit = log.getWatermarks().getCommit().getIndex() > log.getWatermarks().getDurable().getIndex();
  }

  /**
   * A handover helps only if the other disks are faster by the whole limit. Where all are slow, it would stop appends
   * and add an election to the load; see journal/measurements/61-many-logs-under-overload.md.
   */
  private boolean isDiskStalled() {
    long limitNanos = config.timeouts().getFlushStallTimeoutNanos(leader.canAppend());
    return behindCommit && Math.min(log.getFlushAgeNanos(), context.getNanoTime() - behindSinceNanos) > limitNanos;
  }
}
