package io.tidemark.core.retention;

import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.SegmentOverhead;
import io.tidemark.protocol.Units;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Tells an operator what to release to end a refusal of appends. It uses one replica's segments. */
final class RefusalAdvice {
  private final RetentionData data;
  /** The limits that must all be released before a segment is freed, in the order in which to release them. */
  private final List<FloorLimit> holders;
  /** The part of the budget that the state checkpoints take after the furthest cut. */
  private final long overheadBytes;

  RefusalAdvice(RetentionData data, SegmentTable segments) {
    this.data = data;
    int segmentIndex = segments.findSegment(data.getPinnedOffset());
    overheadBytes = SegmentOverhead.getChargedBytes(segments, segmentIndex);
    // No cut frees the last segment, so nothing within it is a cause.
    List<FloorLimit> limits = segmentIndex == segments.getStarts().size() - 1
        ? List.of()
        : data.listPinningLimits().stream().filter(limit -> segments.findSegment(limit.offset()) == segmentIndex)
            .toList();
    // The log evicts evictable consumers by itself once the others are released.
    List<FloorLimit> others = limits.stream().filter(limit -> !limit.isEvictable()).toList();
    holders = (others.isEmpty() ? limits : others).stream()
        .sorted(Comparator.comparing(limit -> !data.outlastsEvictions(limit))).toList();
  }

  /** Returns the consumer to release first, or else the log's name. */
  String getSubject() {
    return findFirstHolder().filter(FloorLimit::isConsumer).map(FloorLimit::name).orElse(data.getLogName());
  }

  /** Returns a clause that names the holders. */
  String describeCause() {
    if (holders.isEmpty()) {
      return isFilledByState()
          ? "its state checkpoints, which hold every session name, take " + Units.formatSize(overheadBytes)
          : "no consumer or snapshot pins space that a cut could free";
    }
    if (isHeldByPolicy()) {
      return "snapshot-policy=none keeps every record";
    }
    List<String> descriptions = holders.stream().limit(2).map(data::describeLimit).toList();
    return "the floor is held by " + String.join(" and by ", descriptions)
        + (holders.size() > 2 ? " and by " + (holders.size() - 2) + " more" : "");
  }

  /** Returns a clause with the next step. */
  String describeRemedy() {
    String budgetRemedy = ", or " + SnapshotCommands.describeBudgetRemedy(data)
        + (data.canGrow && data.budget.settings().maxBytes() != data.budget.totalBytes()
            ? "; if the disks have room, check the controller with 'tidemark log status tidemark.metadata'"
            : "");
    if (findFirstHolder().filter(FloorLimit::isArchive).isPresent()) {
      String problem = data.archive.orElseThrow().problem();
      return "make the archive's store available or faster" + budgetRemedy
          + (problem.isEmpty() ? "" : " (" + problem + ")");
    }
    if (isHeldByPolicy()) {
      return "move old records off the disks by setting archive-uri" + budgetRemedy;
    }
    return findFirstHolder().map(limit -> (holders.size() == 1 ? "release it with '" : "release each, beginning with '")
        + limit.listReleaseCommands(data).getFirst() + "'")
        .orElse(isFilledByState()
            ? "delete finished sessions with 'tidemark session delete " + data.getLogName() + " NAME --reason TEXT'"
            : "append smaller batches")
        + budgetRemedy;
  }

  /** No release of another holder frees anything then. */
  private boolean isHeldByPolicy() {
    return data.keepsEveryRecord() && holders.stream().anyMatch(FloorLimit::isSnapshot);
  }

  private boolean isFilledByState() {
    return overheadBytes > data.budget.totalBytes() / 2;
  }

  private Optional<FloorLimit> findFirstHolder() {
    return holders.stream().findFirst();
  }
}
