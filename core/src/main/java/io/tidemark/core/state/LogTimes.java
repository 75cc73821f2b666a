package io.tidemark.core.state;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.RaftSnapshot;
import java.util.Optional;

/** The replicated state that lookups by time use. A log has it from format 3 on. */
public record LogTimes(TimestampIndex timestamps, ClockSteps clockSteps) {
  record Image(TimestampIndex.Image timestamps, ClockSteps.Image clockSteps) {}

  static LogTimes createAfter(EntryHeader entry) {
    return new LogTimes(TimestampIndex.createAfter(entry), ClockSteps.createAfter(entry));
  }

  static LogTimes restoreImage(Image image) {
    return new LogTimes(new TimestampIndex(image.timestamps()), new ClockSteps(image.clockSteps()));
  }

  /** Returns the state in {@code checkpoint}; empty if that precedes format 3. */
  public static Optional<LogTimes> decodeCheckpoint(RaftSnapshot checkpoint) {
    return LogState.decodeTimes(checkpoint.state());
  }

  Image createImage() {
    return new Image(timestamps.createImage(), clockSteps.createImage());
  }
}
