package io.tidemark.cli.command;

import io.tidemark.api.JsonObject;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
/** The text forms that several commands print. */
public final class Formats {
  private Formats() {}

  /** Prints a time in UTC, to the second. */
  public static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  /** Prints a duration that is given in milliseconds. */
  public static String formatMillis(long millis) {
    return Units.formatDuration(Duration.ofMillis(millis));
  }

  /** Names a snapshot with its kind and offset. */
  public static String describeSnapshot(SnapshotInfo snapshot) {
    return JsonObject.formatEnum(snapshot.form()) + " snapshot " + snapshot.snapshotId() + " of kind '"
        + snapshot.kind() + "' at offset " + snapshot.offset();
  }
}
