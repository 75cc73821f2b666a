package io.tidemark.core.retention;

import io.tidemark.core.log.LogTail;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.ArchiveStatus;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.KafkaSuspension;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.RetentionExplanation.Holder;
import io.tidemark.protocol.model.RetentionExplanation.Trend;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Answers the questions of operators from the replicated state and a replica's view of the log. */
public final class RetentionExplainer {
  private static final long CURRENT_LAG_MILLIS = 2_000;
  private static final long STALLED_AFTER_MILLIS = 15_000;
  /** A longer gap between two checkpoints is taken for an outage or an idle log, not for the consumer's interval. */
  private static final long MAX_CHECKPOINT_INTERVAL_MILLIS = 300_000;
  /** Assumed until the first checkpoint. With the tolerance, it covers the 60 s of Kafka Connect. */
  private static final long DEFAULT_CHECKPOINT_INTERVAL_MILLIS = 45_000;

  private final RetentionData data;
  private final LogExtent extent;
  private final AppendTimes times;
  private final long nowMillis;
  private final long appendBytesPerSecond;

  public RetentionExplainer(RetentionState state, LogExtent extent, AppendTimes times, long nowMillis,
      long appendBytesPerSecond) {
    this.times = times;
    this.data = state.getData();
    this.extent = extent;
    this.nowMillis = nowMillis;
    this.appendBytesPerSecond = appendBytesPerSecond;
  }

  public List<ConsumerInfo> listConsumers() {
    return data.consumers.values().stream().map(this::describeConsumer).toList();
  }

  /** Returns the lags of the registered consumers. */
  public Stream<HistoryPoint.ConsumerLag> streamConsumerLags() {
    return data.consumers.values().stream().filter(ConsumerRecord::isRegistered)
        .map(consumer -> new HistoryPoint.ConsumerLag(consumer.name(),
            Math.max(0, extent.countRecordsFrom(consumer.getCheckpointOffset()))));
  }

  /** Returns the {@link Response.Eviction} that evicting a consumer would give, or the {@link Failure}. */
  public Response previewEviction(String name) {
    try {
      ConsumerRecord consumer = ShardSet.findConsumer(data, name).filter(ConsumerRecord::isRegistered)
          .orElseGet(() -> ConsumerCommands.requireRegistered(data,
              data.consumers.containsKey(ShardNames.formatName(name, 0)) ? ShardNames.formatName(name, 0) : name));
      Response.Eviction preview = ConsumerCommands.previewEviction(data, consumer, extent, FormatVersion.CURRENT);
      return new Response.Eviction(describeConsumer(consumer), 0, preview.safeLimitOffset(), preview.releasedBytes(),
          preview.snapshot());
    } catch (RefusedException e) {
      return e.getFailure();
    }
  }

  public RetentionResponse.Usage describeUsage() {
    SnapshotQuota quota = new SnapshotQuota(data, extent.segments(), extent.end().bytePosition());
    return new RetentionResponse.Usage(data.getGrantedBytes(), data.budget.settings().maxBytes(),
        quota.computeReportedBytes(data.floorOffset),
        quota.computeReportedBytes(data.getPinnedOffset()), appendBytesPerSecond, data.fencingToken,
        data.canGrow, data.deleted, data.decisions.computeUncountedBytes(data.budget), data.requestedBudgetBytes);
  }

  public RetentionExplanation explainRetention() {
    Budget budget = data.budget;
    // No eviction helps while the log itself needs a snapshot at the same offset, so that comes first.
    List<FloorLimit> limits = data.listLimits().stream()
        .sorted(Comparator.comparing((FloorLimit limit) -> !limit.isArchive()).thenComparingLong(FloorLimit::offset)
            .thenComparing(limit -> !data.outlastsEvictions(limit)))
        .toList();
    long retainBytes = budget.getRetainBytes(data.getBlobBytes());
    List<FloorLimit> pinningLimits = data.listPinningLimits();
    long limitAfterEvictions = data.computeSafeLimit(ConsumerRecord::evictable);
    Optional<Long> millisUntilCut =
        estimateMillis(retainBytes - extent.getStoredBytesFrom(data.getLocalFloorOffset()), 1);
    Optional<Long> millisUntilEviction = estimateMillisUntil(data.getEvictionBytes(), pinningLimits.stream()
        .filter(limit -> isEndedByEviction(limit) && isSegmentFreed(limit.offset(), limitAfterEvictions)));
    Optional<Long> millisUntilRefusal = data.refusal.map(_ -> 0L).or(() -> estimateMillisUntil(
        budget.getRefusalBytes(),
        pinningLimits.stream().filter(limit -> !isEndedByEviction(limit) && !isCurrentArchive(limit))));
    return new RetentionExplanation(budget.totalBytes(), getUsedBytes(data.floorOffset), retainBytes,
        budget.getEvictionBytes(), budget.getRefusalBytes(), data.floorOffset,
        Math.min(data.getSafeLimit(), extent.getEndOffset()), extent.getEndOffset(), appendBytesPerSecond,
        data.refusal.isPresent(), millisUntilCut, millisUntilEviction, millisUntilRefusal,
        limits.stream().map(this::describeHolder).toList(),
        describeNextAction(limits, retainBytes, limitAfterEvictions) + describeSuspensions(limits),
        data.archive.map(this::describeArchive));
  }

  private ArchiveStatus describeArchive(ArchiveState archive) {
    long offset = archive.archived().offset();
    return new ArchiveStatus(data.budget.settings().archiveUri(), offset, data.getLocalFloorOffset(),
        extent.estimateBytesFrom(offset), estimateLagMillis(offset), archive.problem());
  }

  private boolean isCurrentArchive(FloorLimit limit) {
    return limit.isArchive() && data.archive.orElseThrow().problem().isEmpty()
        && estimateLagMillis(limit.offset()) < data.budget.settings().archiveIntervalMillis() + STALLED_AFTER_MILLIS;
  }

  /** Returns a sentence on the lowest consumer that awaits its resumption, or the empty string. */
  private String describeSuspensions(List<FloorLimit> limits) {
    List<ConsumerRecord> consumers =
        limits.stream().flatMap(limit -> findConsumer(limit).stream()).filter(ConsumerRecord::awaitsResume).toList();
    return consumers.stream().findFirst()
        .map(first -> " The " + first.kafkaSuspension().orElseThrow().formatDescription(data.getLogName(), first.name())
            + (consumers.size() > 1 ? "; 'tidemark consumer list' shows " + (consumers.size() - 1) + " more." : "."))
        .orElse("");
  }

  private List<String> listCommands(FloorLimit limit) {
    return Stream.concat(
        findConsumer(limit).filter(ConsumerRecord::awaitsResume)
            .map(consumer -> KafkaSuspension.formatResumeCommand(data.getLogName(), consumer.name())).stream(),
        limit.listReleaseCommands(data).stream()).toList();
  }

  /** Returns whether {@code limit} is an evictable consumer, or a snapshot that only such consumers need. */
  private boolean isEndedByEviction(FloorLimit limit) {
    return limit.isEvictable() || limit.isSnapshot() && !data.outlastsEvictions(limit) && data.consumers.values()
        .stream().filter(consumer -> consumer.isRegistered() && consumer.snapshotKind().equals(limit.name()))
        .allMatch(consumer -> data.isEvictableBelow(consumer, limit.offset() + 1));
  }

  private ConsumerInfo describeConsumer(ConsumerRecord consumer) {
    long offset = consumer.getCheckpointOffset();
    return consumer.describeWithLag(
        data.archive.isPresent() ? extent.extendToOffset(offset, data.descriptor.firstOffset()) : extent,
        estimateLagMillis(offset));
  }

  public long countRecords(long fromOffset, long toOffset) {
    return data.lostRanges.countRecords(fromOffset, toOffset);
  }

  /** Returns the age of the record at {@code offset}, or 0 if there is none yet. */
  public long estimateLagMillis(long offset) {
    return extent.countRecordsFrom(offset) <= 0
        ? 0
        : Math.max(0, nowMillis - times.findTimeMillis(data.lostRanges.findNextOffset(offset))
            .orElseGet(() -> extent.end().timeMillis() - extent.estimateAgeMillis(offset, data.originTimeMillis)));
  }

  private Holder describeHolder(FloorLimit limit) {
    return new Holder(limit.type(), limit.name(), data.findOwner(limit), limit.exists(), limit.offset(),
        data.archive.isPresent() == limit.isArchive() ? extent.estimateBytesFrom(limit.offset()) : 0,
        estimateLagMillis(limit.offset()),
        findConsumer(limit).map(this::classifyTrend).orElse(Trend.UNKNOWN),
        listCommands(limit));
  }

  /** The lag grows between checkpoints, so a consumer is judged as of its last one until the next is overdue. */
  private Trend classifyTrend(ConsumerRecord consumer) {
    ConsumerRecord.Progress current = consumer.current();
    if (extent.countRecordsFrom(current.offset()) <= 0) {
      return Trend.CURRENT;
    }
    long lagMillis = estimateLagMillis(current.offset());
    long silenceMillis = nowMillis - current.timeMillis();
    // A consumer has nothing to checkpoint before the next record exists.
    if (Math.min(silenceMillis, lagMillis) >= Math.max(STALLED_AFTER_MILLIS,
        estimateIntervalMillis(consumer) * 3 / 2)) {
      return Trend.STALLED;
    }
    if (current.equals(consumer.baseline())) {
      return Trend.UNKNOWN;
    }
    // The error of an append time is a sixteenth of its age.
    if (data.lostRanges.countRecords(current.offset(), current.endOffset()) <= 0
        || lagMillis - lagMillis / 16 - silenceMillis < CURRENT_LAG_MILLIS
            && extent.estimateBytesFrom(current.offset()) - extent.estimateBytesFrom(current.endOffset()) < data.budget
                .getPercentage(5)) {
      return Trend.CURRENT;
    }
    return computeGrowthFraction(consumer) > 0 ? Trend.FALLING_BEHIND : Trend.CATCHING_UP;
  }

  /** Returns the time between the consumer's last two checkpoints, or at most 5 s more. */
  private static long estimateIntervalMillis(ConsumerRecord consumer) {
    ConsumerRecord.Progress current = consumer.current();
    ConsumerRecord.Progress earlier = current.equals(consumer.recent()) ? consumer.baseline() : consumer.recent();
    long gapMillis = current.timeMillis() - earlier.timeMillis();
    return current.equals(earlier) || gapMillis > MAX_CHECKPOINT_INTERVAL_MILLIS
        ? DEFAULT_CHECKPOINT_INTERVAL_MILLIS
        : gapMillis;
  }

  /** Returns the part of the recent appends that the consumer has not kept up with; negative if its lag shrinks. */
  private double computeGrowthFraction(ConsumerRecord consumer) {
    long appendedCount = data.lostRanges.countRecords(consumer.baseline().endOffset(), consumer.current().endOffset());
    long consumedCount = data.lostRanges.countRecords(consumer.baseline().offset(), consumer.getCheckpointOffset());
    return (double) (appendedCount - consumedCount) / Math.max(1, appendedCount);
  }

  /** Returns when the first of {@code limits} pins {@code thresholdBytes}, if each keeps its present pace. */
  private Optional<Long> estimateMillisUntil(long thresholdBytes, Stream<FloorLimit> limits) {
    return limits.flatMap(limit -> {
      long remainingBytes = thresholdBytes - getUsedBytes(limit.offset());
      Optional<Long> millisWithoutProgress = estimateMillis(remainingBytes, 1);
      Optional<ConsumerRecord> consumer = findConsumer(limit);
      Trend trend = consumer.map(this::classifyTrend).orElse(Trend.UNKNOWN);
      if (trend == Trend.STALLED || trend == Trend.UNKNOWN) {
        return millisWithoutProgress.stream();
      }
      return millisWithoutProgress.filter(millis -> millis < estimateMillisUntilCheckpoint(consumer.orElseThrow()))
          .or(() -> estimateMillis(remainingBytes,
              trend == Trend.FALLING_BEHIND ? computeGrowthFraction(consumer.orElseThrow()) : 0))
          .stream();
    }).min(Comparator.naturalOrder());
  }

  /** Returns 0 for a consumer that checkpoints too often for its interval to be known. */
  private long estimateMillisUntilCheckpoint(ConsumerRecord consumer) {
    long intervalMillis = estimateIntervalMillis(consumer);
    return intervalMillis < STALLED_AFTER_MILLIS ? 0 : consumer.current().timeMillis() + intervalMillis - nowMillis;
  }

  private Optional<Long> estimateMillis(long remainingBytes, double growthFraction) {
    if (remainingBytes <= 0) {
      return Optional.of(0L);
    }
    double bytesPerSecond = appendBytesPerSecond * growthFraction;
    return bytesPerSecond >= 1 ? Optional.of((long) (1000.0 * remainingBytes / bytesPerSecond)) : Optional.empty();
  }

  private String describeNextAction(List<FloorLimit> limits, long retainBytes, long limitAfterEvictions) {
    if (data.refusal.isPresent()) {
      RefusalAdvice advice = new RefusalAdvice(data, extent.segments());
      return "Appends are refused, and " + advice.describeCause() + "; " + advice.describeRemedy() + ".";
    }
    if (data.archive.isPresent()) {
      String problem = data.archive.get().problem();
      return isCurrentArchive(limits.getFirst())
          ? "The disks keep " + Units.formatSize(retainBytes) + "; older records are read from the archive."
          : "The archive is behind; if that lasts, appends are refused at "
              + Units.formatSize(data.budget.getRefusalBytes()) + (problem.isEmpty() ? "." : " (" + problem + ").");
    }
    if (data.keepsEveryRecord()) {
      return "The log is never cut, because snapshot-policy=none keeps every record; appends are refused at "
          + Units.formatSize(data.budget.getRefusalBytes()) + " unless archive-uri moves old records off the disks.";
    }
    Optional<FloorLimit> missingSnapshot = limits.stream().filter(limit -> !limit.exists()).findFirst();
    if (missingSnapshot.isPresent() && limitAfterEvictions <= data.floorOffset) {
      return "The log cannot be cut because of " + missingSnapshot.get().formatDescription()
          + "; appends are refused at " + Units.formatSize(data.budget.getRefusalBytes()) + ".";
    }
    boolean isHolderLagging = limits.stream().findFirst().flatMap(this::findConsumer).map(this::classifyTrend)
        .filter(trend -> trend == Trend.STALLED || trend == Trend.FALLING_BEHIND).isPresent();
    if (limits.isEmpty() || !isHolderLagging && extent.getStoredBytesFrom(data.getSafeLimit()) <= retainBytes) {
      return "The log is cut to " + Units.formatSize(retainBytes) + " whenever it exceeds that size.";
    }
    boolean evictionFreesSpace = isSegmentFreed(data.getSafeLimit(), limitAfterEvictions);
    return "The floor is held by " + data.describeLimit(limits.getFirst()) + "; if that lasts, " + (evictionFreesSpace
        ? "evictable consumers are evicted at " + Units.formatSize(data.budget.getEvictionBytes())
        : "appends are refused at " + Units.formatSize(data.budget.getRefusalBytes())) + ".";
  }

  /** Returns whether raising a limit frees a segment. A limit in the last segment may yet move on with the appends. */
  private boolean isSegmentFreed(long fromOffset, long toOffset) {
    LogTail toSegment = extent.findSegmentStart(toOffset);
    return fromOffset < toOffset
        && (fromOffset < toSegment.getEndOffset() || toSegment.equals(extent.segments().getLastStart()));
  }

  private Optional<ConsumerRecord> findConsumer(FloorLimit limit) {
    return limit.isConsumer() ? Optional.ofNullable(data.consumers.get(limit.name())) : Optional.empty();
  }

  private long getUsedBytes(long floorOffset) {
    return data.getUsedBytes(extent.segments(), floorOffset, extent.end().bytePosition());
  }
}
