package io.tidemark.server.replica;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.server.metrics.HistoryPoints;
import io.tidemark.server.metrics.LatencyHistogram;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns one replica's state at each interval into a {@link HistoryPoint}. Used on its event loop. */
final class ReplicaHistory {
  /** After a longer interval the process was paused, so its state says nothing about the log. */
  private static final long MAX_INTERVAL_MILLIS = 3 * HistoryPoints.INTERVAL_MILLIS;
  private static final long MAX_APPLY_DELAY_MILLIS = 2_000;

  private final HistoryPoints points = new HistoryPoints();
  private @Nullable LatencyHistogram latency;
  /** The visible end at {@code previousMillis}; null if the replica was not running. */
  private @Nullable LogTail previousTail;
  private long previousMillis;
  private int previousLeaderId;
  private boolean wasCurrent;
  /** Whether the last point ends at {@code previousMillis}, and stays true for as long as nothing is applied. */
  private boolean isIdle;

  HistoryPoints getPoints() {
    return points;
  }

  void addAppendLatency(long nanos) {
    if (latency == null) {
      latency = new LatencyHistogram();
    }
    latency.addDuration(nanos);
  }

  /** Ends the interval at {@code nowMillis}. {@code sampler} is null while the replica is not running. */
  void recordPoint(@Nullable LeaderSampler sampler, long nowMillis) {
    long startMillis = previousMillis;
    previousMillis = nowMillis;
    if (sampler == null) {
      previousTail = null;
      return;
    }
    RaftReplica raft = sampler.raft();
    LogTail tail = raft.getWatermarks().getVisible().tail();
    int leaderId = raft.getLeaderId();
    LogTail startTail = previousTail;
    boolean isContinuous = startTail != null && startTail.getIndex() <= tail.getIndex() && nowMillis > startMillis
        && nowMillis - startMillis <= MAX_INTERVAL_MILLIS;
    boolean isUnchanged = isContinuous && tail.equals(startTail) && leaderId == previousLeaderId && latency == null;
    if (isUnchanged && isIdle) {
      points.extendLastPoint(nowMillis);
      return;
    }
    boolean isCurrent = leaderId != 0 && (tail.getIndex() == raft.getWatermarks().getCommit().getIndex()
        || nowMillis - tail.timeMillis() < MAX_APPLY_DELAY_MILLIS);
    isIdle = false;
    Optional<List<HistoryPoint.ReplicaLag>> replicaLags = sampler.takeReplicaLags();
    if (startTail != null && isContinuous && (isCurrent || leaderId == 0 || raft.getLeader() != null)) {
      // A replica that catches up applies entries that were appended before the interval.
      double fraction = wasCurrent
          ? 1
          : sampler.computeRecentFraction(startTail.getEndOffset(), tail.getEndOffset(), nowMillis - startMillis);
      points.addPoint(new HistoryPoint(startMillis, nowMillis, raft.getTerm(), leaderId,
          Math.round(fraction * sampler.countRecords(startTail.getEndOffset(), tail.getEndOffset())),
          Math.round(fraction * (tail.bytePosition() - startTail.bytePosition())),
          Optional.ofNullable(latency).map(LatencyHistogram::summarizeDurations), replicaLags,
          sampler.listConsumerLags()));
      isIdle = isUnchanged && replicaLags.orElse(List.of()).isEmpty();
    }
    latency = null;
    previousTail = tail;
    previousLeaderId = leaderId;
    wasCurrent = isCurrent && (isContinuous || startTail == null);
  }
}
