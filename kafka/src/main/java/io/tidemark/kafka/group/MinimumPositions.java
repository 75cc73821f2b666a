package io.tidemark.kafka.group;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The offsets below which a member's application reads nothing more, unless it seeks. That is normally its last commit.
 * But a rebalance restarts the fetches at the checkpoint, so the commit of an earlier record can be followed by lower
 * ones. All keys are log ids. Used on the coordinator's loop.
 */
final class MinimumPositions {
  private final Map<Long, Long> positions = new HashMap<>();
  /** The ends of the logs at some time after the last rebalance. No earlier record lies beyond. */
  private final Map<Long, Long> endOffsets = new HashMap<>();
  /** The logs in which the member has committed a record that it read after the last rebalance. */
  private final Set<Long> restartedLogIds = new HashSet<>();
  private boolean hasRebalanced;
  private long rebalanceNanos;

  /** Records a generation at whose start the application may hold records. */
  void recordRebalance(long nowNanos) {
    hasRebalanced = true;
    rebalanceNanos = nowNanos;
    endOffsets.clear();
    restartedLogIds.clear();
  }

  /** {@code queryNanos} is the time at which the query for {@code endOffset} was sent. */
  void recordEndOffset(long logId, long endOffset, long queryNanos) {
    if (hasRebalanced && queryNanos - rebalanceNanos > 0) {
      endOffsets.putIfAbsent(logId, endOffset);
    }
  }

  /** {@code previousOffset} is the member's commit before this one, or -1. */
  void recordCommit(long logId, long offset, long previousOffset) {
    if (offset < previousOffset || offset > endOffsets.getOrDefault(logId, Long.MAX_VALUE)) {
      restartedLogIds.add(logId);
    }
    if (!hasRebalanced || restartedLogIds.contains(logId)) {
      positions.put(logId, offset);
    }
  }

  Map<Long, Long> getPositions() {
    return positions;
  }
}
