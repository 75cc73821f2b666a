package io.tidemark.core.retention;

import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Chooses the leader's next retention command. It is a pure function of the state and the leader's facts. */
public final class RetentionPlanner {
  static final String TRIM_REASON = "trim requested";

  /** A routine cut frees at least this fraction of retain-bytes, which bounds the rate of decision records. */
  private static final int MIN_TRIM_DIVISOR = 32;
  /** Covers the entry that ends a refusal, which would otherwise be able to start the next one. */
  private static final int REFUSAL_END_MARGIN_BYTES = 1 << 10;

  /**
   * What the leader knows beyond the replicated state.
   *
   * @param tailBytePosition the end of the leader's log, uncommitted entries included
   * @param blockedBytePosition the end that a rejected append would have reached, or 0
   * @param durableOffsets the durable offset that each voter last reported, by node id
   * @param mayAwaitBudget false once the log has waited long enough for a larger budget or for its archive
   */
  public record PlannerInput(LogExtent extent, long tailBytePosition, long blockedBytePosition,
      Map<Integer, Long> durableOffsets, boolean mayAwaitBudget) {}

  private final RetentionData data;
  private final PlannerInput input;
  private final LogExtent extent;
  /** The end of the log with the waiting append, unless that is so large that evictions are unlikely to make room. */
  private final long demandBytePosition;
  private final long demandBytes;

  public RetentionPlanner(RetentionState state, PlannerInput input) {
    this.data = state.getData();
    this.input = input;
    extent = input.extent();
    long blockedBytes = input.blockedBytePosition() - input.tailBytePosition();
    boolean canFit = blockedBytes <= data.budget.getPercentage(75) || data.getUsedBytes(extent.segments(),
        data.getPinnedOffset(), input.blockedBytePosition()) <= data.budget.getRefusalBytes();
    demandBytePosition = input.tailBytePosition() + (canFit ? Math.max(0, blockedBytes) : 0);
    demandBytes = getUsedBytes(demandBytePosition);
  }

  /** Returns the next command; the leader plans again when it is applied. */
  public Optional<LeaderCommand> planNextCommand() {
    if (data.deleted || data.isMetadataLog()) {
      return Optional.empty();
    }
    boolean isAwaitingBudget = input.mayAwaitBudget()
        && (data.archive.isPresent() || canGrow());
    // If the disks had room, a larger budget is only late. Nobody is then evicted for as long as appends fit.
    boolean mayStillGrow = canGrow() && !exceedsRefusalThreshold(0);
    return planPrefixTruncation().or(this::planRefusalEnd)
        .or(() -> isAwaitingBudget || mayStillGrow ? Optional.empty() : planEviction().or(this::planRefusalStart));
  }

  /** Returns an operator's trim with the leader's facts for its decision record. */
  public LeaderCommand planTrim(String actor, long toOffset, long token) {
    long expectedOffset = Math.clamp(toOffset, data.floorOffset, getSafeOffset());
    return new LeaderCommand.AdvanceFloor(toOffset, actor, TRIM_REASON, summarizeTrim(expectedOffset), token);
  }

  /** Returns whether the log has reached the eviction threshold. */
  public boolean isUnderPressure() {
    return demandBytes >= data.getEvictionBytes();
  }

  /**
   * Returns whether a cut is due that a larger budget would avoid. A log above its budget is excluded, because the
   * controller is waiting for that space.
   */
  public boolean isTrimAvoidable() {
    long retainBytes = data.budget.settings().retainBytes();
    return data.archive.isEmpty() && data.canGrow && data.budget.settings().maxBytes() == 0
        && (retainBytes == 0 || extent.getStoredBytesFrom(data.floorOffset) <= retainBytes)
        && getUsedBytes(input.tailBytePosition()) <= data.budget.totalBytes() && planPrefixTruncation().isPresent();
  }

  /** Returns whether the log is at the eviction threshold without the waiting append, and the disks had room. */
  public boolean isFullAndCanGrow() {
    return canGrow() && getUsedBytes(input.tailBytePosition()) >= data.getEvictionBytes();
  }

  private boolean canGrow() {
    return data.canGrow && data.budget.settings().maxBytes() != data.budget.totalBytes();
  }

  private Optional<LeaderCommand> planPrefixTruncation() {
    long retainBytes = data.budget.getRetainBytes(data.getBlobBytes());
    long targetOffset = Math.max(findRetainedOffset(retainBytes),
        extent.findChargedOffsetFrom(demandBytePosition - data.budget.getMaxRetainBytes(data.getBlobBytes())));
    if (data.archive.isPresent()) {
      long toOffset = extent.findSegmentStart(Math.min(targetOffset, data.getPinnedOffset())).getEndOffset();
      return toOffset > data.getLocalFloorOffset()
          ? Optional.of(new LeaderCommand.AdvanceLocalFloor(toOffset))
          : Optional.empty();
    }
    if (targetOffset <= data.floorOffset) {
      return Optional.empty();
    }
    targetOffset = Math.min(targetOffset, getSafeOffset());
    long minPreferredOffset = isUnderPressure() ? findEvictionTargetOffset() : data.floorOffset;
    targetOffset = Math.min(targetOffset,
        streamPreferredLimits().filter(offset -> offset >= minPreferredOffset).min().orElse(Long.MAX_VALUE));
    LeaderCommand.TrimSummary cut = summarizeTrim(extent.findSegmentStart(targetOffset).getEndOffset());
    if (cut.freedBytes() <= 0 || cut.freedBytes() < retainBytes / MIN_TRIM_DIVISOR && !isUnderPressure()) {
      return Optional.empty();
    }
    return Optional.of(new LeaderCommand.AdvanceFloor(cut.toOffset(), DecisionWriter.SYSTEM_ACTOR,
        describeUse() + ", above retain-bytes of " + Units.formatSize(retainBytes), cut));
  }

  /**
   * Returns the first segment within {@code retainBytes} of the end. A segment that the append rate has enlarged may
   * hold most of those bytes, so it stays until all of it is beyond them.
   */
  private long findRetainedOffset(long retainBytes) {
    long offset = extent.findSegmentOffsetFrom(demandBytePosition - retainBytes);
    long segmentBytes = data.budget.getSegmentBytes();
    return data.budget.getMaxSegmentBytes() > segmentBytes
        && demandBytePosition - extent.findSegmentStart(offset).bytePosition() < retainBytes - segmentBytes
            ? extent.findSegmentStart(offset - 1).getEndOffset()
            : offset;
  }

  /**
   * Returns offsets that a cut passes only if the log would otherwise stay at the eviction threshold: the snapshots
   * that evicted consumers can restore from, and those that are being uploaded.
   */
  private LongStream streamPreferredLimits() {
    LongStream restorable = data.consumers.values().stream()
        .filter(consumer -> !consumer.isRegistered() && !consumer.snapshotKind().isEmpty())
        .flatMap(consumer -> data.snapshots.findNewest(consumer.snapshotKind()).stream())
        .mapToLong(SnapshotInfo::offset);
    return LongStream.concat(restorable,
        data.snapshots.listUploads().stream().mapToLong(SnapshotCatalog.Upload::offset));
  }

  /** Targets the lowest floor that relieves the log, so that it evicts no consumer that could have stayed. */
  private Optional<LeaderCommand> planEviction() {
    if (!isUnderPressure() || data.archive.isPresent()) {
      return Optional.empty();
    }
    long targetOffset = findEvictionTargetOffset();
    // A lower target evicts fewer consumers, and the snapshot kinds of those that stay may lower it again.
    for (long limit = computeLimitAfterEviction(targetOffset); limit < targetOffset;) {
      targetOffset = extent.findSegmentStart(limit).getEndOffset();
      if (targetOffset > limit) {
        // The limit is below this replica's first segment, because it has lost files; no cut here frees anything.
        return Optional.empty();
      }
      limit = computeLimitAfterEviction(targetOffset);
    }
    LeaderCommand.TrimSummary cut = summarizeTrim(targetOffset);
    if (cut.freedBytes() <= 0 || data.getSafeLimit() >= targetOffset) {
      return Optional.empty();
    }
    return Optional.of(new LeaderCommand.EvictForSpace(data.budget.totalBytes(),
        describeUse() + ", at or above the eviction threshold of 90%; evictable consumers below offset " + targetOffset
            + " are evicted",
        cut));
  }

  private Optional<LeaderCommand> planRefusalStart() {
    if (data.refusal.isPresent() || !exceedsRefusalThreshold(0)) {
      return Optional.empty();
    }
    RefusalAdvice advice = new RefusalAdvice(data, extent.segments());
    return Optional.of(new LeaderCommand.StartRefusal(getHeadroomBytes(),
        describeUse() + ", and the next append exceeds the refusal threshold of 95%", advice.getSubject(),
        advice.describeCause()));
  }

  /** A refusal ends when space was freed, or when smaller appends show that only an oversized one caused it. */
  private Optional<LeaderCommand> planRefusalEnd() {
    return data.refusal
        .filter(refusal -> !exceedsRefusalThreshold(REFUSAL_END_MARGIN_BYTES)
            && (getHeadroomBytes() > refusal.headroomBytes()
                || !isUnderPressure() && extent.getEndOffset() > refusal.endOffset()))
        .map(_ -> new LeaderCommand.EndRefusal(describeUse() + ", below the refusal threshold of 95%"));
  }

  private boolean exceedsRefusalThreshold(int marginBytes) {
    long endBytePosition = Math.max(input.tailBytePosition(), input.blockedBytePosition());
    return getUsedBytes(endBytePosition) + marginBytes > data.budget.getRefusalBytes();
  }

  /** Returns the lowest segment start at which a floor brings the log below the eviction threshold. */
  private long findEvictionTargetOffset() {
    return extent.findChargedOffsetFrom(demandBytePosition + data.getBlobBytes() - data.getEvictionBytes() + 1);
  }

  private long computeLimitAfterEviction(long targetOffset) {
    return data.computeSafeLimit(consumer -> data.isEvictableBelow(consumer, targetOffset));
  }

  private long getSafeOffset() {
    return Math.min(data.getSafeLimit(), extent.getEndOffset());
  }

  private long getUsedBytes(long endBytePosition) {
    return data.getUsedBytes(extent.segments(), data.floorOffset, endBytePosition);
  }

  private long getHeadroomBytes() {
    return data.budget.getRefusalBytes() - getUsedBytes(input.tailBytePosition());
  }

  private LeaderCommand.TrimSummary summarizeTrim(long toOffset) {
    Map<Integer, Long> behind = new TreeMap<>(input.durableOffsets());
    behind.values().removeIf(durableOffset -> durableOffset >= toOffset);
    return new LeaderCommand.TrimSummary(data.floorOffset, toOffset,
        extent.getStoredBytesFrom(data.floorOffset) - extent.getStoredBytesFrom(toOffset), behind);
  }

  private String describeUse() {
    return "the log needs " + Units.formatSize(demandBytes) + " of its budget of "
        + Units.formatSize(data.budget.totalBytes());
  }
}
