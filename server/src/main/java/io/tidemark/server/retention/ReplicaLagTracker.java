package io.tidemark.server.retention;

import io.tidemark.core.consensus.Leader;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.retention.RetentionExplainer;
import io.tidemark.protocol.model.HistoryPoint.ReplicaLag;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Keeps each voter's highest lag between two points of the log's history. It needs no timer. */
public final class ReplicaLagTracker {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  /** Every voter of a busy log has shorter lags at times, so those count only at the end of a point. */
  private static final long MIN_PEAK_MILLIS = 200;

  private final RetentionService retention;
  private final Map<Integer, ReplicaLag> peaksByNodeId = new TreeMap<>();
  private Map<Integer, Long> lastOffsetsByNodeId = Map.of();
  private long sampleNanos;

  ReplicaLagTracker(RetentionService retention, long nowNanos) {
    this.retention = retention;
    sampleNanos = nowNanos;
  }

  /** Returns the voters that have lacked committed records since the previous call, if this replica leads. */
  public Optional<List<ReplicaLag>> takeLags(RaftReplica raft) {
    Optional<List<ReplicaLag>> lags =
        recordLags(raft, 0) ? Optional.of(List.copyOf(peaksByNodeId.values())) : Optional.empty();
    peaksByNodeId.clear();
    return lags;
  }

  void onActivity(RaftReplica raft, long nowNanos) {
    if (nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
      sampleNanos = nowNanos;
      recordLags(raft, MIN_PEAK_MILLIS);
    }
  }

  /** Returns false unless this replica leads. */
  private boolean recordLags(RaftReplica raft, long minLagMillis) {
    Leader leader = raft.getLeader();
    if (leader == null || !leader.isReady()) {
      return false;
    }
    RetentionExplainer explainer = retention.createExplainer();
    long endOffset = raft.getWatermarks().getVisible().getOffset();
    Map<Integer, Long> offsets = retention.getDurableOffsets(leader);
    // A restarted follower reports far less than it holds, until the leader has found the end of its log.
    leader.getFollowers().stream().filter(follower -> !follower.matched()).forEach(follower -> offsets
        .merge(follower.nodeId(), lastOffsetsByNodeId.getOrDefault(follower.nodeId(), 0L), Math::max));
    lastOffsetsByNodeId = offsets;
    offsets.forEach((nodeId, offset) -> {
      var lag = new ReplicaLag(nodeId, explainer.countRecords(offset, endOffset), explainer.estimateLagMillis(offset));
      if (explainer.countRecords(offset, endOffset) > 0 && lag.lagMillis() >= minLagMillis
          && raft.getMembership().voters().contains(nodeId)) {
        peaksByNodeId.merge(nodeId, lag, (peak, _) -> peak.lagMillis() > lag.lagMillis() ? peak : lag);
      }
    });
    return true;
  }
}
