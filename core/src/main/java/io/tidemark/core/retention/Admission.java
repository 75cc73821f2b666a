package io.tidemark.core.retention;

import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Optional;

/** The leader's checks of the byte budget before it adds an entry to the log. */
record Admission(RetentionData data, SegmentTable segments, long endBytePosition) {
  /** Of the reserve of 5%, the part that any control entry may use. */
  private static final int CONTROL_RESERVE_PERCENT = 2;
  private static final long MIN_CONTROL_RESERVE_BYTES = 256 << 10;

  /** Below the thresholds of eviction and refusal, so that periodic commits on an idle log cause neither. */
  private static final int METADATA_LIMIT_PERCENT = 80;

  /**
   * Returns why an append that exceeds the refusal threshold is not accepted. It is refused for good only under a
   * committed decision and if no safe cut makes room; until then the client retries.
   */
  Failure createAppendFailure() {
    if (data.refusal.isEmpty()
        || data.getUsedBytes(segments, data.getPinnedOffset(), endBytePosition) <= data.budget.getRefusalBytes()) {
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
    if (command instanceof PolicyCommand.ResumeKafkaReads
        && data.formatVersion < (data.isMetadataLog() ? FormatVersion.V4 : FormatVersion.V2)) {
      return Optional.of(Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
          "log '" + data.getLogName() + "' cannot apply this command until it has format 4"));
    }
    if (command instanceof ConsumerCommand.RewindConsumer rewind && data.formatVersion < FormatVersion.V4
        && new ShardCommands(data).hasLaggingShard(rewind)) {
      return Optional.of(Failure.of(ErrorCode.UNSUPPORTED_VERSION, "a shard of consumer '" + rewind.name()
          + "' is below offset " + rewind.offset() + ", and cannot be fenced until every node is upgraded; rewind to "
          + "the lowest checkpoint of the shards"));
    }
    Optional<Failure> reservedKind = switch (command) {
      case SnapshotCommand.BeginSnapshot begin -> checkFilteredKind(begin.kind());
      case SnapshotCommand.PublishExternalSnapshot publish -> checkFilteredKind(publish.kind());
      default -> Optional.empty();
    };
    if (reservedKind.isPresent()) {
      return reservedKind;
    }
    long pinnedBytes = data.getUsedBytes(segments, data.getPinnedOffset(), endBytePosition);
    if (command instanceof SnapshotCommand.BeginSnapshot begin) {
      return new SnapshotQuota(data, segments, endBytePosition).checkUpload(begin);
    }
    if (command instanceof PolicyCommand.SetBudget change && change.budgetBytes() < data.budget.totalBytes()
        && pinnedBytes - data.getUnusedDefaultQuotaBytes() >= new Budget(change.budgetBytes(), data.budget.settings())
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

  /** A snapshot of such a kind permits no cut, which only a filtered consumer expects. */
  private Optional<Failure> checkFilteredKind(String kind) {
    return !SnapshotCatalog.hasFilterSuffix(kind) || data.hasPositionPolicy()
        || data.consumers.values().stream().map(ConsumerRecord::filter)
            .anyMatch(filter -> SnapshotCatalog.hasFilterSuffix(filter.qualifySnapshotKind(SnapshotInfo.DEFAULT_KIND))
                && filter.qualifySnapshotKind(kind).equals(kind))
                    ? Optional.empty()
                    : Optional.of(Failure.of(ErrorCode.INVALID_ARGUMENT, "snapshot kind '" + kind + "' ends in a dot "
                        + "and 16 hexadecimal digits, which stand for the filter of a consumer, but log '"
                        + data.getLogName() + "' has no such consumer; separate the digits with a dash"));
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
    long minOffset = data.lostRanges.addRecords(offset,
        Math.ceilDiv(data.lostRanges.countRecords(offset, segments.getStarts().get(nextIndex).getEndOffset()), 2));
    return checkpoint.offset() >= minOffset
        ? Optional.empty()
        : Optional.of(createDiskFull("accepts the next checkpoint of consumer '" + checkpoint.name()
            + "' only at offset " + minOffset + " or above"));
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
          findHolder(register.name()).isPresent() || data.isHoldingKind(segments, register.snapshotKind())
              || data.streamPendingConsumers()
                  .anyMatch(pending -> ShardNames.getConsumerName(pending.name()).equals(register.name()));
      // A name takes space in every later state checkpoint.
      case SessionCommand session -> session instanceof SessionCommand.DeleteSession;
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
        && (isInFirstSegment(consumer.getCheckpointOffset()) || data.isHoldingKind(segments, consumer.snapshotKind())
            || data.listReplacedSnapshots().stream()
                .anyMatch(snapshot -> snapshot.offset() == consumer.getCheckpointOffset())));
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
