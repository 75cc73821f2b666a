package io.tidemark.core.retention;

import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.model.RetentionExplanation;
import java.util.Comparator;
import java.util.List;

/**
 * An offset that the floor may not pass.
 *
 * @param name the consumer's name or the snapshot kind; empty for the snapshot of any kind that every cut needs
 * @param exists false for a snapshot that has not been published, whose {@code offset} is then the floor
 */
record FloorLimit(RetentionExplanation.Type type, String name, long offset, boolean exists) {
  /** Among equal offsets, a limit that needs an operator comes before one that the log removes by itself. */
  static final Comparator<FloorLimit> ORDER = Comparator.comparingLong(FloorLimit::offset)
      .thenComparing(limit -> limit.type == RetentionExplanation.Type.EVICTABLE_CONSUMER)
      .thenComparing(FloorLimit::type).thenComparing(FloorLimit::name);

  static FloorLimit ofConsumer(ConsumerRecord consumer) {
    return new FloorLimit(consumer.evictable()
        ? RetentionExplanation.Type.EVICTABLE_CONSUMER
        : RetentionExplanation.Type.PROTECTED_CONSUMER, consumer.name(), consumer.getCheckpointOffset(), true);
  }

  boolean isSnapshot() {
    return type == RetentionExplanation.Type.SNAPSHOT;
  }

  boolean isArchive() {
    return type == RetentionExplanation.Type.ARCHIVE;
  }

  boolean isConsumer() {
    return !isSnapshot() && !isArchive();
  }

  boolean isEvictable() {
    return type == RetentionExplanation.Type.EVICTABLE_CONSUMER;
  }

  /** Returns whether a new snapshot of {@code kind} moves this limit. */
  boolean isReleasedBy(String kind) {
    return isSnapshot() && (name.isEmpty() || name.equals(kind));
  }

  String formatDescription() {
    String snapshot = name.isEmpty() ? "snapshot" : "snapshot of kind '" + name + "'";
    return switch (type) {
      case PROTECTED_CONSUMER -> "protected consumer '" + name + "' at checkpoint " + offset;
      case EVICTABLE_CONSUMER -> "evictable consumer '" + name + "' at checkpoint " + offset;
      case ARCHIVE -> "the archive, which ends at offset " + offset;
      case SNAPSHOT -> exists ? "the newest " + snapshot + " at offset " + offset : "the absence of a " + snapshot;
    };
  }

  /** Returns command lines, each of which releases this limit. It is empty if no command can do so safely. */
  List<String> listReleaseCommands(RetentionData data) {
    String logName = data.getLogName();
    String update = "tidemark log update " + Partitions.getLogName(logName);
    if (isArchive()) {
      // The records that only the archive has must be cut first, which another limit may prevent.
      long localFloorOffset = data.getLocalFloorOffset();
      String trim = "tidemark retention trim " + logName + " --to " + localFloorOffset + " && ";
      return data.getSafeLimit() < localFloorOffset
          ? List.of()
          : List.of((localFloorOffset > data.floorOffset ? trim : "") + update + " --set archive-uri=");
    }
    if (isConsumer()) {
      return List.of("tidemark consumer evict " + logName + " " + name + " --reason TEXT",
          "tidemark consumer checkpoint " + logName + " " + name + " OFFSET");
    }
    if (data.keepsEveryRecord()) {
      return List.of();
    }
    String publish = "tidemark snapshot publish " + logName + " --offset OFFSET --file FILE";
    return name.isEmpty()
        ? List.of(publish, update + " --set snapshot-policy=position")
        : List.of(publish + " --kind " + name);
  }
}
