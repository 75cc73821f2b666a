package io.tidemark.core.retention;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Locale;
import java.util.Optional;

/** Builds the failures that tell a reader what it missed and which snapshot replaces it. */
final class ReadFailures {
  private ReadFailures() {}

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
    boolean kindMatches = kind.isEmpty() || snapshot.filter(found -> found.kind().equals(kind)).isPresent();
    return new MissingRange(fromOffset, data.floorOffset, snapshot, kindMatches, decisionId);
  }

  private static String describeRecovery(MissingRange range, String kind) {
    return range.snapshot().map(snapshot -> {
      String name = "snapshot " + snapshot.snapshotId() + " (" + snapshot.form().name().toLowerCase(Locale.ROOT)
          + ", kind '" + snapshot.kind() + "', offset " + snapshot.offset() + ")";
      return range.kindMatches()
          ? "start from " + name
          : "publish a snapshot of kind '" + kind + "': none covers the floor, and " + name + " has another kind";
    }).orElse("start from the floor");
  }
}
