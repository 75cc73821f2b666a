package io.tidemark.core.retention;

import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The leader's checks of the byte budget before it adds an entry to the log. */
record Admission(RetentionData data, SegmentTable segments, long endBytePosition) {
  /** Of the reserve of 5%, the part that any control entry may use. */
  private static final int CONTROL_RESERVE_PERCENT = 2;
  private static final long MIN_CONTROL_RESERVE_BYTES = 256 << 10;
  private static final int UPLOAD_LIMIT_PERCENT = 99;
  /** Below the thresholds of eviction and refusal, so that periodic commits on an idle log cause neither. */
  private static final int METADATA_LIMIT_PERCENT = 80;

  /**
   * Returns why an append that exceeds the refusal threshold is not accepted. It is refused for good only under a
   * committed decision and if no safe cut makes room; until then the client retries.
   */
  Failure createAppendFailure() {
    if (data.refusal.isEmpty()
        || data.getUsedBytes(segments, data.getSafeLimit(), endBytePosition) <= data.budget.getRefusalBytes()) {
      return Failure.of(ErrorCode.OVERLOADED,
          "log '" + data.getLogName() + "' has used its budget and is freeing space; retry the append");
    }
    return createDiskFull("refuses appends (decision " + data.refusal.get().decisionId() + ")");
  }

  Optional<Failure> checkCommand(Command command) {
    if ((command instanceof ConsumerCommand.ReopenConsumer || command instanceof ConsumerCommand.RecordRead)
        && data.formatVersion < FormatVersion.V2) {
      return Optional.of(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
          "log '" + data.getLogName() + "' cannot apply this command until it has format 2"));
    }
    if (command instanceof ConsumerCommand.ResumeConsumer && data.formatVersion < FormatVersion.V3) {
      return Optional.of(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
          "log '" + data.getLogName() + "' cannot apply this command until it has format 3"));
    }
    long pinnedBytes = data.getUsedBytes(segments, data.getSafeLimit(), endBytePosition);
    if (command instanceof SnapshotCommand.BeginSnapshot begin) {
      return checkUpload(begin, pinnedBytes);
    }
    if (command instanceof PolicyCommand.SetBudget change && change.budgetBytes() < data.budget.totalBytes()
        && data.scaleFirstSnapshotRoom(pinnedBytes) >= new Budget(change.budgetBytes(), data.budget.settings())
            .getEvictionBytes()) {
      return Optional.of(createDiskFull("cannot shrink to " + Units.formatSize(change.budgetBytes())));
    }
    if (pinnedBytes > data.budget.getPercentage(METADATA_LIMIT_PERCENT) && changesOnlyMetadata(command)) {
      return Optional.of(createDiskFull("accepts no Kafka commit that changes only its metadata"));
    }
    long reserveBytes = Math.max(MIN_CONTROL_RESERVE_BYTES, data.budget.getPercentage(CONTROL_RESERVE_PERCENT));
    // Small records may still fit after a large one has started the refusal, and are no use of the reserve.
    long usedReserveBytes = Math.min(pinnedBytes - data.budget.getRefusalBytes(),
        data.refusal.map(refusal -> endBytePosition - refusal.bytePosition()).orElse(0L));
    // Refused producers keep opening sessions, so those leave half of the reserve to the consumers.
    boolean isReserveUsed =
        usedReserveBytes > (command instanceof SessionCommand ? reserveBytes / 2 : reserveBytes);
    if (isReserveUsed && !canReleaseSpace(command)) {
      return Optional.of(createDiskFull("accepts only commands that can free space"));
    }
    // The other commands can use up the whole 5% of a small log, so the holders have a reserve of the same size.
    boolean isBeyondBudget = usedReserveBytes > 2 * reserveBytes && pinnedBytes > data.getGrantedBytes();
    return isBeyondBudget && command instanceof ConsumerCommand.Checkpoint checkpoint
        ? checkCheckpointDistance(checkpoint)
        : Optional.empty();
  }

  private boolean changesOnlyMetadata(Command command) {
    if (!(command instanceof ConsumerCommand.Checkpoint checkpoint) || checkpoint.kafkaCommit().isEmpty()) {
      return false;
    }
    ConsumerRecord consumer = data.consumers.get(checkpoint.name());
    String metadata = checkpoint.kafkaCommit().get().metadata();
    return consumer != null && consumer.isRegistered() && consumer.epoch() == checkpoint.epoch()
        && consumer.getCheckpointOffset() == checkpoint.offset()
        && consumer.kafkaMetadata().filter(stored -> !stored.equals(metadata)).isPresent();
  }

  /** Beyond the budget, a holder needs a logarithmic number of entries to leave its segment, not one per record. */
  private Optional<Failure> checkCheckpointDistance(ConsumerCommand.Checkpoint checkpoint) {
    long offset = findHolder(checkpoint.name()).map(ConsumerRecord::getCheckpointOffset).orElse(checkpoint.offset());
    int nextIndex = segments.findSegment(offset) + 1;
    if (checkpoint.offset() == offset || nextIndex == segments.getStarts().size()
        || data.snapshots.hasSnapshotAt(offset)) {
      return Optional.empty();
    }
    long minOffset = offset + Math.ceilDiv(segments.getStarts().get(nextIndex).getEndOffset() - offset, 2);
    return checkpoint.offset() >= minOffset
        ? Optional.empty()
        : Optional.of(createDiskFull("accepts the next checkpoint of consumer '" + checkpoint.name()
            + "' only at offset " + minOffset + " or above"));
  }

  private Optional<Failure> checkUpload(SnapshotCommand.BeginSnapshot begin, long pinnedBytes) {
    SnapshotCatalog snapshots = data.snapshots;
    long spareBytes = getSpareBytes();
    String kind = getKind(begin);
    if (!mustAwaitOpenUpload(begin, spareBytes)) {
      return checkUploadSize(begin, kind, pinnedBytes, spareBytes);
    }
    // Waiting shortens the timeout of the open uploads, so only an upload that would then be accepted may wait.
    long releasedBytes = snapshots.listUploadsOf(kind).stream().mapToLong(SnapshotCatalog.Upload::sizeBytes).sum();
    long maxBytes = SnapshotCommands.computeAvailableBytes(data, kind, snapshots.getUploadBytes() - releasedBytes);
    if (begin.sizeBytes() > maxBytes) {
      return Optional.of(SnapshotCommands.createUploadTooLarge(data, begin.sizeBytes(), maxBytes));
    }
    return checkUploadSize(begin, kind, pinnedBytes, spareBytes + releasedBytes)
        .or(() -> Optional.of(Failure.of(ErrorCode.OVERLOADED, "log '" + data.getLogName()
            + "' has room for this snapshot only once another upload of its kind has ended")));
  }

  /** {@code spareBytes} is the part of {@code pinnedBytes} that is reserved for snapshots and free for this one. */
  private Optional<Failure> checkUploadSize(SnapshotCommand.BeginSnapshot begin, String kind, long pinnedBytes,
      long spareBytes) {
    long availableBytes = getUploadLimitBytes(begin) - pinnedBytes + spareBytes
        + sumStoredBytes(listEvictableSnapshots(kind));
    if (isHoldingKind(kind) && begin.sizeBytes() > Math.max(0, availableBytes)) {
      // The use already includes the room for this replacement, so the disks have it whatever the budget has become.
      availableBytes = Math.max(availableBytes,
          Math.min(spareBytes, data.snapshots.findNewest(kind).map(SnapshotCatalog::getStoredSize).orElse(0L)));
      // An earlier replacement has used that room for as long as its predecessor is kept.
      if (begin.sizeBytes() <= availableBytes && begin.sizeBytes() > spareBytes - data.sumReplacedBytes()) {
        SnapshotInfo kept = data.listReplacedSnapshots().getFirst();
        return Optional.of(Failure.of(ErrorCode.OVERLOADED, "log '" + data.getLogName() + "' has room for this "
            + "snapshot only once the replaced one of kind '" + kept.kind() + "' is removed; move the checkpoints of "
            + "the consumers at offset " + kept.offset() + ", evict them, or raise max-bytes"));
      }
    }
    if (begin.sizeBytes() > Math.max(0, availableBytes)) {
      return Optional.of(SnapshotCommands.createUploadTooLarge(data, begin.sizeBytes(), availableBytes));
    }
    return data.canGrow || leavesCapacityForReplacement(begin)
        ? Optional.empty()
        : Optional.of(Failure.of(ErrorCode.DISK_FULL, "a snapshot of " + Units.formatSize(begin.sizeBytes())
            + " at offset " + begin.offset() + " would leave log '" + data.getLogName() + "' no room to replace it; "
            + "publish it at a later offset and after the kinds that hold the floor, or raise max-bytes"));
  }

  /** Returns the older snapshots that the leader must remove before it receives the chunks of an open upload. */
  List<SnapshotInfo> selectSnapshotsToRemove(SnapshotCommand.BeginSnapshot begin) {
    List<SnapshotInfo> selected = new ArrayList<>();
    long missingBytes = computeExcessBytes(begin);
    for (SnapshotInfo snapshot : listEvictableSnapshots(getKind(begin))) {
      if (missingBytes > 0) {
        selected.add(snapshot);
        missingBytes -= snapshot.sizeBytes();
      }
    }
    return selected;
  }

  /** Before a refusal, only an upload for which the floor waits may displace a snapshot. */
  private List<SnapshotInfo> listEvictableSnapshots(String kind) {
    return data.refusal.isPresent() || isHoldingKind(kind) ? data.listOlderSnapshots() : List.of();
  }

  /** Returns by how much the pinned use with the open uploads exceeds the limit; negative if there is room. */
  private long computeExcessBytes(SnapshotCommand.BeginSnapshot begin) {
    return data.getUsedBytes(segments, data.getSafeLimit(), endBytePosition) - getSpareBytes()
        - getUploadLimitBytes(begin);
  }

  private long getUploadLimitBytes(SnapshotCommand.BeginSnapshot begin) {
    return data.budget.getPercentage(UPLOAD_LIMIT_PERCENT)
        + (isHoldingKind(getKind(begin)) || advancesLimit(begin) ? data.extraUploadBytes : 0);
  }

  /** Returns whether the snapshot would move a limit on the floor, not necessarily the lowest, to a later segment. */
  private boolean advancesLimit(SnapshotCommand.BeginSnapshot begin) {
    return data.listLimits().stream().anyMatch(limit -> isLimitOfKind(limit, getKind(begin))
        && begin.offset() > limit.offset()
        && segments.findSegment(begin.offset()) != segments.findSegment(limit.offset()));
  }

  private static boolean isLimitOfKind(FloorLimit limit, String kind) {
    return limit.isSnapshot() && (limit.name().isEmpty() || limit.name().equals(kind));
  }

  private long getSpareBytes() {
    return data.getSnapshotBytes() - data.snapshots.getStoredBytes() - data.snapshots.getUploadBytes();
  }

  private static String getKind(SnapshotCommand.BeginSnapshot begin) {
    return begin.kind().isEmpty() ? SnapshotInfo.DEFAULT_KIND : begin.kind();
  }

  private static long sumStoredBytes(List<SnapshotInfo> snapshots) {
    return snapshots.stream().mapToLong(SnapshotCatalog::getStoredSize).sum();
  }

  /**
   * Returns the use after a cut at {@code offset}, for the controller. Room for an upload counts beyond the budget only
   * as far as a replacement of a snapshot that holds or will hold the floor may take it.
   */
  long computeReportedBytes(long offset) {
    long bytes = data.scaleFirstSnapshotRoom(data.getUsedBytes(segments, offset, endBytePosition));
    SnapshotCatalog snapshots = data.snapshots;
    if (bytes <= data.budget.totalBytes()) {
      return bytes;
    }
    long spareBytes = snapshots.getReservedBytes() - snapshots.getStoredBytes() - snapshots.getUploadBytes();
    long replacementBytes = data.listPinnedSnapshots().stream()
        .filter(snapshot -> isInFirstSegment(snapshot.offset()) && isHoldingKind(snapshot.kind()))
        .mapToLong(SnapshotCatalog::getStoredSize).max().orElse(0);
    if (data.budget.settings().maxBytes() > 0) {
      replacementBytes = Math.max(replacementBytes, computeLaterReplacementBytes(offset));
    }
    long roomBytes = Math.clamp(spareBytes - data.sumReplacedBytes(), 0, replacementBytes)
        - sumStoredBytes(data.listOlderSnapshots());
    return Math.max(data.budget.totalBytes(), bytes - spareBytes + Math.max(0, roomBytes));
  }

  /** Returns the most by which a replacement exceeds what a cut from {@code offset} to its predecessor frees. */
  private long computeLaterReplacementBytes(long offset) {
    long usedBytes = data.getUsedBytes(segments, offset, endBytePosition);
    return data.listLimits().stream().filter(limit -> limit.isSnapshot() && limit.offset() >= offset)
        .flatMap(limit -> data.snapshots.findNewest(limit.name()).stream())
        .mapToLong(snapshot -> SnapshotCatalog.getStoredSize(snapshot)
            + data.getUsedBytes(segments, snapshot.offset(), endBytePosition) - usedBytes)
        .reduce(0, Math::max);
  }

  /**
   * Returns the space with which the upload would be accepted and displace no snapshot, or 0 if the budget is no
   * obstacle or the controller would not grant more.
   */
  long computeBudgetForUpload(SnapshotCommand.BeginSnapshot begin) {
    if (begin.sizeBytes() > Budget.MAX_BYTES / 8) {
      return 0;
    }
    long maxBytes = data.budget.settings().maxBytes();
    if (maxBytes == data.budget.totalBytes()) {
      return computeGrantBeyondMaxBytes(begin);
    }
    long bytes = data.canGrow ? computeRaisedBudget(begin) : 0;
    return bytes > data.budget.totalBytes() && (maxBytes == 0 || bytes <= maxBytes) ? bytes : 0;
  }

  /** Records are cut only after the snapshot has committed, so one that lets them be cut may exceed max-bytes. */
  private long computeGrantBeyondMaxBytes(SnapshotCommand.BeginSnapshot begin) {
    String kind = getKind(begin);
    long missingBytes = Math.max(computeExcessBytes(begin) + begin.sizeBytes(),
        computeUseAtReplacement(begin, findPinnedOffset(begin)) - getUploadLimitBytes(begin));
    boolean freesLog = data.formatVersion >= FormatVersion.V2 && missingBytes > 0 && advancesLimit(begin)
        && begin.sizeBytes() <= SnapshotCommands.computeAvailableBytes(data, kind, data.snapshots.getUploadBytes())
        && isReplaceableWithinBudget(begin);
    // The margin covers the entries that are added until the client retries.
    return freesLog && needsMoreSpace(begin) ? data.getGrantedBytes() + missingBytes + data.budget.getPercentage(1) : 0;
  }

  /** Returns whether the upload would be refused for lack of space, or would displace a snapshot. */
  private boolean needsMoreSpace(SnapshotCommand.BeginSnapshot begin) {
    return checkUpload(begin, data.getUsedBytes(segments, data.getSafeLimit(), endBytePosition))
        .map(failure -> failure.code() == ErrorCode.DISK_FULL || !mustAwaitOpenUpload(begin, getSpareBytes()))
        .orElseGet(() -> begin.sizeBytes() > Math.max(0, -computeExcessBytes(begin))
            && !listEvictableSnapshots(getKind(begin)).isEmpty());
  }

  private long computeRaisedBudget(SnapshotCommand.BeginSnapshot begin) {
    String kind = getKind(begin);
    long sizeBytes = begin.sizeBytes();
    long uploadBytes = data.snapshots.getUploadBytes();
    long pinnedBytes = data.getUsedBytes(segments, data.getSafeLimit(), endBytePosition);
    if (sizeBytes <= SnapshotCommands.computeAvailableBytes(data, kind, uploadBytes) && !needsMoreSpace(begin)) {
      return 0;
    }
    long heldBytes = uploadBytes + sizeBytes
        + data.listPinnedSnapshots().stream().mapToLong(SnapshotCatalog::getStoredSize).sum()
        - data.snapshots.findNewest(kind).map(SnapshotCatalog::getStoredSize).orElse(0L);
    long storedBytes = data.snapshots.getStoredBytes();
    long usedBytes = pinnedBytes - data.getSnapshotBytes() + sizeBytes
        + Math.max(data.snapshots.getReservedBytes(), storedBytes + sizeBytes);
    return Math.max(Math.max(Budget.computeTotalBytes(sizeBytes, 25), Budget.computeTotalBytes(heldBytes / 2, 25)),
        Budget.computeTotalBytes(usedBytes, UPLOAD_LIMIT_PERCENT));
  }

  /** A snapshot that is larger than the one it replaces keeps a part of the room that the next upload needs. */
  private boolean leavesCapacityForReplacement(SnapshotCommand.BeginSnapshot begin) {
    return isReplaceableWithinBudget(begin)
        && computeUseAtReplacement(begin, findPinnedOffset(begin)) <= getUploadLimitBytes(begin);
  }

  /** Space beyond max-bytes may cover the records that other kinds pin, but not those that the snapshot itself pins. */
  private boolean isReplaceableWithinBudget(SnapshotCommand.BeginSnapshot begin) {
    return computeUseAtReplacement(begin, begin.offset()) <= data.budget.getPercentage(UPLOAD_LIMIT_PERCENT);
  }

  /** Returns the offset from which records still count when the next snapshot is replaced. */
  private long findPinnedOffset(SnapshotCommand.BeginSnapshot begin) {
    String kind = getKind(begin);
    // Kinds whose snapshots hold the floor together must not wait for each other.
    return data.snapshots.findNewest(kind).isPresent() && isHoldingKind(kind)
        ? begin.offset()
        : data.listLimits().stream()
            .filter(
                limit -> limit.isSnapshot() && limit.exists() && !limit.name().isEmpty() && !limit.name().equals(kind))
            .mapToLong(FloorLimit::offset).reduce(begin.offset(), Math::min);
  }

  /**
   * Returns the use with the snapshot, room to replace the largest one, and the records from {@code pinnedOffset} on;
   * or 0 if the snapshot needs no such check.
   */
  private long computeUseAtReplacement(SnapshotCommand.BeginSnapshot begin, long pinnedOffset) {
    String kind = getKind(begin);
    // The limit on one snapshot has its own check and message.
    if (begin.sizeBytes() > data.budget.getSnapshotBytes()
        || begin.sizeBytes() <= data.snapshots.findNewest(kind).map(SnapshotCatalog::getStoredSize).orElse(0L)) {
      return 0;
    }
    List<SnapshotInfo> essential = data.listPinnedSnapshots();
    long otherBytes = data.getUsedBytes(segments, Math.max(data.floorOffset, pinnedOffset), endBytePosition)
        - data.getSnapshotBytes() + essential.stream().filter(snapshot -> !snapshot.kind().equals(kind))
            .mapToLong(SnapshotCatalog::getStoredSize).sum();
    long roomBytes = essential.stream().mapToLong(SnapshotCatalog::getStoredSize).reduce(begin.sizeBytes(), Math::max);
    return otherBytes + begin.sizeBytes() + roomBytes;
  }

  /** The open upload may be abandoned, and the room for both must not cause a cut, an eviction or a refusal. */
  private boolean mustAwaitOpenUpload(SnapshotCommand.BeginSnapshot begin, long spareBytes) {
    return !data.snapshots.listUploadsOf(begin.kind()).isEmpty() && begin.sizeBytes() > spareBytes
        && (data.snapshots.getUploadBytes() + begin.sizeBytes() > data.budget.getSnapshotBytes()
            || data.getUsedBytes(segments, data.floorOffset, endBytePosition) + begin.sizeBytes()
                - spareBytes > data.budget.getMaxRetainBytes(0));
  }

  private boolean canReleaseSpace(Command command) {
    return switch (command) {
      case ConsumerCommand.Checkpoint checkpoint -> confirmsHistory(checkpoint) || findHolder(checkpoint.name())
          .filter(holder -> checkpoint.offset() > holder.getCheckpointOffset()).isPresent();
      case ConsumerCommand.OpenConsumer open -> findHolder(open.name()).isPresent();
      case ConsumerCommand.RecordRead read -> findHolder(read.name()).isPresent();
      case ConsumerCommand.ReopenConsumer reopen -> findHolder(reopen.name()).isPresent();
      case ConsumerCommand.RewindConsumer rewind -> findHolder(rewind.name()).isPresent();
      case ConsumerCommand.RegisterConsumer register ->
          findHolder(register.name()).isPresent() || isHoldingKind(register.snapshotKind());
      case SessionCommand _ -> false;
      default -> true;
    };
  }

  /** A projection needs one such checkpoint after a power loss, before it applies a record. */
  private boolean confirmsHistory(ConsumerCommand.Checkpoint checkpoint) {
    ConsumerRecord consumer = data.consumers.get(checkpoint.name());
    return consumer != null && consumer.isRegistered() && consumer.getOwnership().restoredEndOffset().isPresent()
        && checkpoint.leaderEpochId() != 0 && checkpoint.epoch() == consumer.epoch()
        && checkpoint.offset() == consumer.getCheckpointOffset();
  }

  /**
   * Returns the consumer if it is registered, and it or the snapshot that it restores from needs the first segment, or
   * it is at a replaced snapshot.
   */
  private Optional<ConsumerRecord> findHolder(String name) {
    return Optional.ofNullable(data.consumers.get(name)).filter(consumer -> consumer.isRegistered()
        && (isInFirstSegment(consumer.getCheckpointOffset()) || isHoldingKind(consumer.snapshotKind())
            || data.listReplacedSnapshots().stream()
                .anyMatch(snapshot -> snapshot.offset() == consumer.getCheckpointOffset())));
  }

  /** Returns whether a new snapshot of {@code kind} would lift a limit within the first segment. */
  private boolean isHoldingKind(String kind) {
    return !kind.isEmpty()
        && data.listLimits().stream().anyMatch(limit -> isLimitOfKind(limit, kind) && isInFirstSegment(limit.offset()));
  }

  private boolean isInFirstSegment(long offset) {
    return segments.findSegment(offset) == segments.findSegment(data.floorOffset);
  }

  private Failure createDiskFull(String consequence) {
    String logName = data.getLogName();
    RefusalAdvice advice = new RefusalAdvice(data, segments);
    return Failure.of(ErrorCode.DISK_FULL, "log '" + logName + "' " + consequence + ": it needs "
        + Units.formatSize(data.getUsedBytes(segments, data.floorOffset, endBytePosition)) + " of its budget of "
        + Units.formatSize(data.budget.totalBytes()) + ", and " + advice.describeCause() + "; "
        + advice.describeRemedy());
  }
}
