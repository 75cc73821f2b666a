package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import java.time.Duration;

/**
 * The settings of a {@link ProjectionRunner}. Start with {@link #of}.
 *
 * @param snapshotKind names the format of the projection's snapshots; use a new kind when the format changes
 * @param evictable whether the log may evict the consumer, in which case the runner registers again and continues
 * @param owner whom to contact about the consumer, or empty
 * @param snapshotInterval the time between snapshots while records arrive
 */
public record ProjectionOptions(String logName, String consumerName, String snapshotKind, boolean evictable,
    String owner, Duration snapshotInterval) {
  /** Validates the values. */
  public ProjectionOptions {
    Partitions.requireValidName("log name", logName);
    Arguments.requireConsumerName(consumerName);
    Arguments.requireSnapshotKind(snapshotKind);
    Names.requireValidText("owner", owner);
    if (snapshotInterval.isNegative()) {
      throw new IllegalArgumentException("snapshotInterval=" + snapshotInterval + " must not be negative");
    }
  }

  /** Returns the settings of a protected consumer that publishes a snapshot every five minutes. */
  public static ProjectionOptions of(String logName, String consumerName, String snapshotKind) {
    return new ProjectionOptions(logName, consumerName, snapshotKind, false, "", Duration.ofMinutes(5));
  }

  /** Returns these settings with another {@code evictable}. */
  public ProjectionOptions withEvictable(boolean value) {
    return new ProjectionOptions(logName, consumerName, snapshotKind, value, owner, snapshotInterval);
  }

  /** Returns these settings with another {@code owner}. */
  public ProjectionOptions withOwner(String value) {
    return new ProjectionOptions(logName, consumerName, snapshotKind, evictable, value, snapshotInterval);
  }

  /** Returns these settings with another {@code snapshotInterval}. */
  public ProjectionOptions withSnapshotInterval(Duration value) {
    return new ProjectionOptions(logName, consumerName, snapshotKind, evictable, owner, value);
  }
}
