package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.LostPosition;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Builds the failures that tell a reader what it missed and which snapshot replaces it. */
final class ReadFailures {
  private ReadFailures() {}

  /** See {@link RetentionState#checkRead}. */
  static Optional<Failure> checkRead(RetentionData data, long offset, String consumerName) {
    ConsumerRecord consumer = consumerName.isEmpty() ? null
        : Optional.ofNullable(data.consumers.get(consumerName))
            .or(() -> ShardSet.findEvictedShard(data, consumerName, offset)).orElse(null);
    if (consumer != null && !consumer.isRegistered()) {
      return Optional.of(createEvicted(data, consumer));
    }
    if (offset < 0 || offset >= data.getReadableOffset()) {
      return Optional.empty();
    }
    String kind = consumer == null ? "" : consumer.snapshotKind();
    return Optional
        .of(offset < data.floorOffset ? createBelowFloor(data, offset, kind) : createMissing(data, offset, kind));
  }

  static String describeMissingRecords(RetentionData data) {
    return "offsets [" + data.floorOffset + ", " + data.getReadableOffset() + ") of log '" + data.getLogName()
        + "' were deleted from its archive by a cut that a restore has undone";
  }

  static String describeMissingRecordsHolder(RetentionData data) {
    long endOffset = data.getReadableOffset();
    return data.listLimits().stream().filter(limit -> limit.offset() < endOffset
        && limit.type() != RetentionExplanation.Type.EVICTABLE_CONSUMER).findFirst()
        .map(limit -> "the floor is held by " + data.describeLimit(limit) + (limit.isConsumer()
            ? "; evict that consumer, or move its checkpoint to "
            : "; publish a snapshot at offset ") + endOffset + " or later")
        .orElse("the floor is about to pass them");
  }

  /** {@link ErrorCode#BELOW_FLOOR} always names a snapshot, so without one the failure is that of a lost object. */
  private static Failure createMissing(RetentionData data, long offset, String kind) {
    long endOffset = data.getReadableOffset();
    Optional<MissingRange> range = data.snapshots.findRestorable(kind, snapshot -> snapshot.offset() >= endOffset)
        .map(snapshot -> new MissingRange(offset, endOffset, Optional.of(snapshot),
            kind.isEmpty() || snapshot.kind().equals(kind), 0));
    return new Failure(range.isPresent() ? ErrorCode.BELOW_FLOOR : ErrorCode.CORRUPT_DATA,
        describeMissingRecords(data) + range.map(found -> "; " + describeRecovery(found, kind)).orElse("") + "; "
            + describeMissingRecordsHolder(data),
        0, range).toConclusive();
  }

  /** Returns the evicted consumers and shards, and the consumers whose shards are all evicted. */
  static List<String> listEvictedNames(RetentionData data) {
    List<String> names = data.consumers.values().stream().filter(consumer -> !consumer.isRegistered())
        .map(ConsumerRecord::name).toList();
    return Stream.concat(names.stream(), names.stream().filter(ShardNames::isShard).map(ShardNames::getConsumerName)
        .distinct().filter(name -> ShardSet.findEvictedShard(data, name, data.floorOffset).isPresent())).toList();
  }

  static Failure createBelowFloor(RetentionData data, long offset, String snapshotKind) {
    MissingRange range = createRange(data, offset, snapshotKind, 0);
    long firstOffset = data.descriptor.firstOffset();
    String cause = offset < firstOffset
        ? ": the log was created at offset " + firstOffset + ", so lower offsets are of a deleted log of that name"
        : "";
    return new Failure(ErrorCode.BELOW_FLOOR, "offset " + offset + " of log '" + data.getLogName()
        + "' is below the floor " + data.floorOffset + cause + "; " + describeRecovery(range, snapshotKind), 0,
        Optional.of(range));
  }

  static Failure createLost(RetentionData data, long offset, LostRange lost, String snapshotKind) {
    MissingRange recovery = createRange(data, offset, snapshotKind, 0);
    return Failure.ofLostPosition("offset " + offset + " of log '" + data.getLogName() + "' follows records that a "
        + "restore has lost: offsets [" + lost.fromOffset() + ", " + lost.toOffset() + "), by decision "
        + lost.decisionId() + ". Discard what was built from them, and " + describeRecovery(recovery, snapshotKind)
        + (lost.toOffset() < data.floorOffset ? "" : "; or accept them, and continue at offset " + lost.toOffset()),
        new LostPosition(lost, data.floorOffset, recovery.snapshot()));
  }

  static Failure createEvicted(RetentionData data, ConsumerRecord consumer) {
    long checkpoint = consumer.getCheckpointOffset();
    MissingRange range = createRange(data, checkpoint, consumer.snapshotKind(), consumer.evictionDecisionId());
    String nextStep = checkpoint < data.floorOffset
        ? "offsets [" + checkpoint + ", " + data.floorOffset + ") are deleted; register it again, and "
            + describeRecovery(range, consumer.snapshotKind())
        : "nothing is deleted yet, so it can register again at its checkpoint " + checkpoint;
    return new Failure(ErrorCode.CONSUMER_EVICTED, "consumer '" + consumer.name() + "' of log '" + data.getLogName()
        + "' was evicted by decision " + consumer.evictionDecisionId() + "; " + nextStep, 0, Optional.of(range));
  }

  private static MissingRange createRange(RetentionData data, long fromOffset, String kind, long decisionId) {
    Optional<SnapshotInfo> snapshot = data.snapshots.findRestorable(kind);
    if (snapshot.isEmpty() && data.formatVersion >= FormatVersion.V4) {
      // Only the snapshots of all shards together cover the floor, so this one suits no reader of all keys.
      Optional<SnapshotInfo> shardSnapshot = data.snapshots.findNewestOfAllKeys();
      if (shardSnapshot.isPresent()) {
        return new MissingRange(fromOffset, data.floorOffset, shardSnapshot, false, decisionId);
      }
    }
    boolean kindMatches = kind.isEmpty() || snapshot.filter(found -> found.kind().equals(kind)).isPresent();
    return new MissingRange(fromOffset, data.floorOffset, snapshot, kindMatches, decisionId);
  }

  private static String describeRecovery(MissingRange range, String kind) {
    return range.snapshot().map(snapshot -> {
      String name = "snapshot " + snapshot.snapshotId() + " (" + snapshot.form().name().toLowerCase(Locale.ROOT)
          + ", kind '" + snapshot.kind() + "', offset " + snapshot.offset() + ")";
      if (kind.isEmpty() && !range.kindMatches()) {
        return "start from " + name + ", which covers one shard, and those of the other shards in 'snapshot list'";
      }
      return range.kindMatches()
          ? "start from " + name
          : "publish a snapshot of kind '" + kind + "': none covers the floor, and " + name + " has another kind";
    }).orElse("start from the floor");
  }
}
