package io.tidemark.simulation.invariant;

import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The planner evicts only evictable consumers, and only for a cut that frees a segment and passes them or, from format
 * 2 on, their snapshot. From format 3 on, a log that refuses appends also evicts them to remove a replaced snapshot.
 */
final class EvictionsAreJustified extends Invariant {
  private static final String PLANNER_ACTOR = "tidemark";

  @Override
  void onRetentionChanged(CommittedLog log, RetentionView previous, RetentionView current, List<Decision> decisions) {
    for (Decision eviction : decisions) {
      if (eviction.type() == Decision.Type.EVICTION && eviction.actor().equals(PLANNER_ACTOR)) {
        require(current.findConsumer(eviction.subject())
            .filter(consumer -> consumer.evictionDecisionId() == eviction.decisionId() && !consumer.evictable())
            .isEmpty(), "%s evicts a protected consumer", eviction);
        if (removesReplacedSnapshot(log, previous, current, eviction)) {
          continue;
        }
        Optional<Decision> cut = decisions.stream()
            .filter(later -> later.decisionId() > eviction.decisionId() && later.type() != Decision.Type.EVICTION)
            .findFirst();
        require(cut.filter(found -> freesSegment(log, found)
            && Math.min(eviction.checkpoints().getOrDefault(eviction.subject(), Long.MAX_VALUE),
                findSnapshotLimit(previous, eviction.subject())) < found.floorOffset())
            .isPresent(), "%s frees nothing; the next decision is %s", eviction, cut);
      }
    }
  }

  /** Returns the limit that the consumer's snapshot kind set on the floor, or {@link Long#MAX_VALUE} without one. */
  private static long findSnapshotLimit(RetentionView view, String consumerName) {
    if (view.formatVersion() < FormatVersion.V2) {
      return Long.MAX_VALUE;
    }
    return view.findConsumer(consumerName).map(RetentionView.ConsumerView::snapshotKind).filter(kind -> !kind.isEmpty())
        .map(kind -> view.snapshots().stream().filter(snapshot -> snapshot.kind().equals(kind))
            .mapToLong(SnapshotInfo::offset).max().orElse(view.floorOffset()))
        .orElse(Long.MAX_VALUE);
  }

  private static boolean freesSegment(CommittedLog log, Decision cut) {
    return log.getSegmentStarts().stream().mapToLong(LogTail::getEndOffset)
        .anyMatch(offset -> offset > cut.previousFloorOffset() && offset <= cut.floorOffset());
  }

  private static boolean removesReplacedSnapshot(CommittedLog log, RetentionView previous, RetentionView current,
      Decision eviction) {
    long checkpointOffset = eviction.checkpoints().getOrDefault(eviction.subject(), -1L);
    boolean isRefusing = log.getDecisions().reversed().stream()
        .filter(earlier -> earlier.decisionId() < eviction.decisionId()).map(Decision::type)
        .filter(type -> type == Decision.Type.REFUSAL_START || type == Decision.Type.REFUSAL_END).limit(1)
        .anyMatch(Decision.Type.REFUSAL_START::equals);
    return current.formatVersion() >= FormatVersion.V3 && isRefusing
        && previous.snapshots().stream().anyMatch(snapshot -> snapshot.offset() == checkpointOffset
            && snapshot.offset() >= current.floorOffset() && !current.snapshots().contains(snapshot)
            && hasSuccessor(current, snapshot));
  }

  private static boolean hasSuccessor(RetentionView view, SnapshotInfo removed) {
    Comparator<SnapshotInfo> order =
        Comparator.comparingLong(SnapshotInfo::offset).thenComparingLong(SnapshotInfo::snapshotId);
    return view.snapshots().stream()
        .anyMatch(snapshot -> snapshot.kind().equals(removed.kind()) && order.compare(snapshot, removed) > 0);
  }
}
