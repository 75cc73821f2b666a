package io.tidemark.core.consensus;

import io.tidemark.protocol.model.Membership;
import java.util.Map;
import java.util.TreeMap;

/**
 * Detects a leader whose entries have waited for long while nothing was flushed, applied or deleted. Replicas answer
 * heartbeats with a hung disk, so a leader may keep a quorum that cannot commit, and keep one that can from electing
 * another.
 */
final class ProgressWatchdog {
  private final ConsensusContext context;
  private final Timeouts timeouts;
  private final ReplicaLog log;
  private final Map<Integer, Long> highestDurableIndexes = new TreeMap<>();
  /** A sum of indexes that grows whenever the leader gets closer to applying its entries. */
  private long progress;
  private long lastProgressNanos;
  /** The round of heartbeats at the first check without progress. */
  private long stallRound = Long.MAX_VALUE;
  /** The start of the undeleted segments when an append last had to wait for their deletion, and since when. */
  private long awaitedBytePosition = -1;
  private long deletionWaitNanos;
  private boolean deletionHung;
  /** Whether the others have committed entries that this disk lacks, and since when without interruption. */
  private boolean behindCommit;
  private long behindSinceNanos;

  ProgressWatchdog(ConsensusContext context) {
    this.context = context;
    timeouts = context.config().timeouts();
    log = context.log();
    lastProgressNanos = context.getNanoTime();
  }

  boolean isBlocked(Map<Integer, Replicator> replicators, long round) {
    if (context.getNanoTime() - lastProgressNanos < timeouts.getProgressCheckIntervalNanos()) {
      return deletionHung;
    }
    long visibleIndex = log.getWatermarks().getVisible().getIndex();
    long newProgress = visibleIndex;
    // A follower that keeps restarting reports the same entries again, which is no progress.
    for (Map.Entry<Integer, Replicator> follower : replicators.entrySet()) {
      if (isVoter(follower.getKey())) {
        newProgress += highestDurableIndexes.merge(follower.getKey(), follower.getValue().getDurable().getIndex(),
            Math::max);
      }
    }
    if (newProgress != progress || visibleIndex == log.getTail().getIndex() || isWaitingOnlyForFlushes(replicators)) {
      progress = newProgress;
      lastProgressNanos = context.getNanoTime();
      stallRound = Long.MAX_VALUE;
    } else {
      stallRound = Math.min(stallRound, round);
      if (isEntryInTransit(replicators)) {
        lastProgressNanos = context.getNanoTime();
      }
    }
    return deletionHung || isLongAgo(lastProgressNanos);
  }

  /**
   * Returns whether the other disks are faster than the leader's by the whole timeout. Where all are slow, a transfer
   * would only add an election to the load; see journal/measurements/61-many-logs-under-overload.md. Call it each turn.
   */
  boolean isDiskStalled(boolean canAppend) {
    long now = context.getNanoTime();
    if (!behindCommit) {
      behindSinceNanos = now;
    }
    behindCommit = log.getWatermarks().getCommit().getIndex() > log.getWatermarks().getDurable().getIndex();
    long timeoutNanos = timeouts.getFlushStallTimeoutNanos(canAppend);
    return behindCommit && now - behindSinceNanos > timeoutNanos && log.getFlushAgeNanos() > timeoutNanos;
  }

  /** Records that an append was refused because this replica has yet to delete segments. */
  void recordWaitForDeletion() {
    long undeletedPosition = log.getStorage().getUndeletedBytePosition();
    if (undeletedPosition != awaitedBytePosition) {
      awaitedBytePosition = undeletedPosition;
      deletionWaitNanos = context.getNanoTime();
    }
    deletionHung = isLongAgo(deletionWaitNanos);
  }

  /** Returns whether every voter is flushing the next entry to commit. Any other leader would wait for those disks. */
  private boolean isWaitingOnlyForFlushes(Map<Integer, Replicator> replicators) {
    long commitIndex = log.getWatermarks().getCommit().getIndex();
    return log.getWatermarks().getVisible().getIndex() == commitIndex && replicators.entrySet().stream()
        .filter(follower -> isVoter(follower.getKey())).map(Map.Entry::getValue)
        .allMatch(
            voter -> voter.isActive() && voter.getStatus().responsive() && voter.hasReceived(getNextCommitIndex()));
  }

  /**
   * Returns whether bytes still arrive at a voter that lacks the next entry to commit. Heartbeats on a control
   * connection overtake entries, so the voter must say so once it has seen a round from after the stall began.
   */
  private boolean isEntryInTransit(Map<Integer, Replicator> replicators) {
    return replicators.entrySet().stream().filter(follower -> isVoter(follower.getKey())).map(Map.Entry::getValue)
        .anyMatch(voter -> voter.isActive() && !voter.hasReceived(getNextCommitIndex())
            && (voter.getReadRound() <= stallRound || voter.isReceivingFrame())
            && voter.hasReportedWithin(timeouts.getTransitTimeoutNanos()));
  }

  /** Returns the lowest index to which the commit point can move. Entries of earlier terms commit only indirectly. */
  private long getNextCommitIndex() {
    return Math.max(log.getWatermarks().getCommit().getIndex() + 1, log.getTerms().getLastTermStartIndex());
  }

  private boolean isVoter(int nodeId) {
    return log.getMembership().getRole(nodeId) == Membership.Role.VOTER;
  }

  private boolean isLongAgo(long nanoTime) {
    return context.getNanoTime() - nanoTime > timeouts.getProgressTimeoutNanos();
  }
}
