package io.tidemark.core.retention;

import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The leader's admission of snapshot uploads. Records are refused before they reach the quota, so an upload within it
 * always fits. A larger one may use whatever the pinned records leave free, or space that the controller grants.
 */
record SnapshotQuota(RetentionData data, SegmentTable segments, long endBytePosition) {
  private static final int UPLOAD_LIMIT_PERCENT = 99;

  Optional<Failure> checkUpload(SnapshotCommand.BeginSnapshot begin) {
    String kind = getKind(begin);
    // Waiting shortens the timeout of the open uploads, so only an upload that would then be accepted may wait.
    boolean mustWait = mustAwaitOpenUpload(begin);
    long awaitedBytes =
        mustWait ? data.snapshots.listUploadsOf(kind).stream().mapToLong(SnapshotCatalog.Upload::sizeBytes).sum() : 0;
    long availableBytes = Math.min(
        SnapshotCommands.computeAvailableBytes(data, kind, data.snapshots.getUploadBytes() - awaitedBytes),
        computeFreeBytes(begin) + awaitedBytes + sumStoredBytes(listRemovableSnapshots(kind)));
    if (begin.sizeBytes() > Math.max(0, availableBytes)) {
      return Optional.of(describeShortage(begin, availableBytes));
    }
    if (!data.canGrow && computeReplacementShortage(begin) > 0) {
      return Optional.of(Failure.of(ErrorCode.DISK_FULL, "a snapshot of " + Units.formatSize(begin.sizeBytes())
          + " at offset " + begin.offset() + " would leave log '" + data.getLogName() + "' no room to replace it; "
          + "publish it at a later offset and after the kinds that hold the floor, or "
          + SnapshotCommands.describeBudgetRemedy(data)));
    }
    return mustWait
        ? Optional.of(Failure.of(ErrorCode.OVERLOADED,
            "log '" + data.getLogName()
                + "' has room for this snapshot only once another upload of its kind has ended"))
        : Optional.empty();
  }

  /** Returns the snapshots that the leader must remove before it receives the chunks of an open upload. */
  List<SnapshotInfo> selectSnapshotsToRemove(SnapshotCommand.BeginSnapshot begin) {
    List<SnapshotInfo> selected = new ArrayList<>();
    long missingBytes = -computeFreeBytes(begin);
    for (SnapshotInfo snapshot : listRemovableSnapshots(getKind(begin))) {
      if (missingBytes > 0) {
        selected.add(snapshot);
        missingBytes -= snapshot.sizeBytes();
      }
    }
    return selected;
  }

  /** Returns the space with which the upload would be accepted and displace no snapshot, or 0 to request none. */
  long computeRequestedBytes(SnapshotCommand.BeginSnapshot begin) {
    long sizeBytes = begin.sizeBytes();
    String kind = getKind(begin);
    long uploadBytes = data.snapshots.getUploadBytes();
    boolean exceedsSizeLimit = sizeBytes > SnapshotCommands.computeAvailableBytes(data, kind, uploadBytes);
    if (sizeBytes > Budget.MAX_BYTES / 8 || mustAwaitOpenUpload(begin) && !exceedsSizeLimit) {
      return 0;
    }
    long missingBytes = Math.max(sizeBytes - computeFreeBytes(begin), computeReplacementShortage(begin));
    if (sizeBytes == 0 || missingBytes <= 0 && !exceedsSizeLimit) {
      return 0;
    }
    long peakBytes = Math.max(computeStoredBytes(data.getPinnedOffset()) + sizeBytes, computeUseAtReplacement(begin));
    long maxBytes = data.budget.settings().maxBytes();
    if (maxBytes == data.budget.totalBytes()) {
      // Records are cut only after their snapshot has committed, so a snapshot that frees some may exceed max-bytes.
      // The margin covers the last percent, and the entries that are added until the client retries.
      return data.formatVersion >= FormatVersion.V2 && !exceedsSizeLimit && advancesLimit(begin)
          ? peakBytes + data.budget.getPercentage(2)
          : 0;
    }
    long heldBytes = uploadBytes + sizeBytes + sumStoredBytes(data.listPinnedSnapshots()) - getNewestBytes(kind);
    long bytes = Math.max(Budget.computeTotalBytes(Math.max(sizeBytes, heldBytes / 2), 25),
        Budget.computeTotalBytes(computeStoredBytes(data.getPinnedOffset()) + 2 * sizeBytes, UPLOAD_LIMIT_PERCENT));
    return data.canGrow && bytes > data.budget.totalBytes() && (maxBytes == 0 || bytes <= maxBytes) ? bytes : 0;
  }

  /**
   * Returns the use after a cut at {@code offset}, for the controller. The default quota follows the budget, so it must
   * not keep that from shrinking. Beyond the budget, only what is stored or needed for the next replacement counts.
   */
  long computeReportedBytes(long offset) {
    long bytes = data.getUsedBytes(segments, offset, endBytePosition) - data.getUnusedDefaultQuotaBytes();
    if (bytes <= data.budget.totalBytes()) {
      return bytes;
    }
    long replacementBytes = computeUseAtReplacement("", 0, Math.max(offset, findLowestSnapshotOffset("")));
    return Math.max(data.budget.totalBytes(), Math.max(computeStoredBytes(offset), replacementBytes));
  }

  private Failure describeShortage(SnapshotCommand.BeginSnapshot begin, long availableBytes) {
    String kind = getKind(begin);
    List<SnapshotInfo> removable = listRemovableSnapshots(kind);
    boolean suggestsArchive = data.formatVersion >= FormatVersion.V3 && data.archive.isEmpty()
        && begin.sizeBytes() <= SnapshotCommands.computeAvailableBytes(data, kind, data.snapshots.getUploadBytes());
    return data.listReplacedSnapshots().stream()
        .filter(kept -> !removable.contains(kept) && isHoldingKind(kind) && begin.sizeBytes() <= getNewestBytes(kind))
        .findFirst()
        .map(kept -> Failure.of(ErrorCode.OVERLOADED, "log '" + data.getLogName() + "' has room for this "
            + "snapshot only once the replaced one of kind '" + kept.kind() + "' is removed; move the checkpoints of "
            + "the consumers at offset " + kept.offset() + ", evict them, or "
            + SnapshotCommands.describeBudgetRemedy(data)))
        .orElseGet(
            () -> SnapshotCommands.createUploadTooLarge(data, begin.sizeBytes(), availableBytes, suggestsArchive));
  }

  /** Returns what the upload may take beside the pinned records, snapshots and open uploads; it may be negative. */
  private long computeFreeBytes(SnapshotCommand.BeginSnapshot begin) {
    long freeBytes = getLimitBytes(begin) - computeStoredBytes(data.getPinnedOffset());
    if (!isHoldingKind(getKind(begin))) {
      return freeBytes;
    }
    // The reported use includes this replacement, so the disks have room for it whatever the budget has become.
    return Math.max(freeBytes, getNewestBytes(getKind(begin)) + sumStoredBytes(listNewestSnapshots())
        - data.snapshots.getStoredBytes() - data.snapshots.getUploadBytes());
  }

  /** Returns by how much the log would exceed its limit when a snapshot is next replaced, if this one has grown. */
  private long computeReplacementShortage(SnapshotCommand.BeginSnapshot begin) {
    return begin.sizeBytes() <= getNewestBytes(getKind(begin))
        ? 0
        : computeUseAtReplacement(begin) - getLimitBytes(begin);
  }

  private long computeUseAtReplacement(SnapshotCommand.BeginSnapshot begin) {
    String kind = getKind(begin);
    // Kinds whose snapshots hold the floor together must not wait for each other.
    boolean replacesHolder = data.snapshots.findNewest(kind).isPresent() && isHoldingKind(kind);
    long offset = replacesHolder ? begin.offset() : Math.min(begin.offset(), findLowestSnapshotOffset(kind));
    return computeUseAtReplacement(kind, begin.sizeBytes(), Math.max(data.floorOffset, offset));
  }

  /** Returns the records from {@code offset} on, the newest snapshot of each kind, and a copy of the largest. */
  private long computeUseAtReplacement(String changedKind, long sizeBytes, long offset) {
    LongSummaryStatistics sizes = listNewestSnapshots().stream().filter(newest -> !newest.kind().equals(changedKind))
        .mapToLong(SnapshotCatalog::getStoredSize).summaryStatistics();
    sizes.accept(sizeBytes);
    return computeRecordBytes(offset) + sizes.getSum() + sizes.getMax();
  }

  private long findLowestSnapshotOffset(String ignoredKind) {
    return data.listPinningLimits().stream()
        .filter(limit -> limit.isSnapshot() && limit.exists()
            && (ignoredKind.isEmpty() || !limit.isReleasedBy(ignoredKind)))
        .mapToLong(FloorLimit::offset).min().orElse(Long.MAX_VALUE);
  }

  /** The open upload may be abandoned, and the room for both must not cause a cut, an eviction or a refusal. */
  private boolean mustAwaitOpenUpload(SnapshotCommand.BeginSnapshot begin) {
    long uploadBytes = data.snapshots.getUploadBytes() + begin.sizeBytes();
    return !data.snapshots.listUploadsOf(begin.kind()).isEmpty()
        && data.snapshots.getStoredBytes() + uploadBytes > data.getSnapshotBytes()
        && (uploadBytes > data.budget.getSnapshotBytes()
            || computeStoredBytes(data.floorOffset) + begin.sizeBytes() > data.budget.getMaxRetainBytes(0));
  }

  /**
   * Returns what an upload may displace, in order. Before a refusal, that takes an upload for which the floor waits; a
   * snapshot that evictable consumers restore from takes both.
   */
  private List<SnapshotInfo> listRemovableSnapshots(String kind) {
    boolean isHolding = isHoldingKind(kind);
    if (data.refusal.isPresent() && isHolding) {
      return Stream.concat(data.listOlderSnapshots().stream(), data.listEvictableSnapshots().stream()).toList();
    }
    return data.refusal.isPresent() || isHolding ? data.listOlderSnapshots() : List.of();
  }

  private long getLimitBytes(SnapshotCommand.BeginSnapshot begin) {
    return data.budget.getPercentage(UPLOAD_LIMIT_PERCENT) + (advancesLimit(begin) ? data.extraUploadBytes : 0);
  }

  /** Returns whether the snapshot would move a limit on the floor, not necessarily the lowest, to a later segment. */
  private boolean advancesLimit(SnapshotCommand.BeginSnapshot begin) {
    return data.listPinningLimits().stream().anyMatch(limit -> limit.isReleasedBy(getKind(begin))
        && segments.findSegment(begin.offset()) > segments.findSegment(limit.offset()));
  }

  private boolean isHoldingKind(String kind) {
    return data.isHoldingKind(segments, kind);
  }

  private long computeStoredBytes(long offset) {
    return computeRecordBytes(offset) + data.snapshots.getStoredBytes() + data.snapshots.getUploadBytes();
  }

  private long computeRecordBytes(long offset) {
    return data.getUsedBytes(segments, offset, endBytePosition) - data.getSnapshotBytes();
  }

  private List<SnapshotInfo> listNewestSnapshots() {
    Set<String> seenKinds = new HashSet<>();
    return data.snapshots.listSnapshots().reversed().stream().filter(found -> seenKinds.add(found.kind())).toList();
  }

  private long getNewestBytes(String kind) {
    return data.snapshots.findNewest(kind).map(SnapshotCatalog::getStoredSize).orElse(0L);
  }

  private static String getKind(SnapshotCommand.BeginSnapshot begin) {
    return begin.kind().isEmpty() ? SnapshotInfo.DEFAULT_KIND : begin.kind();
  }

  private static long sumStoredBytes(List<SnapshotInfo> snapshots) {
    return snapshots.stream().mapToLong(SnapshotCatalog::getStoredSize).sum();
  }
}
