package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What a client names in a {@link Precondition}.
 *
 * @param endLeaderEpochId the leader epoch id of the log's last record, or 0
 * @param settingsEpoch changes with every update of the settings; 0 before the first in format 3
 * @param restoredEndOffset the lowest end to which the log is known to have been restored. A higher offset is ambiguous
 *        without a leader epoch id
 * @param formerLogIds the logs from whose archives this one was restored, and whose leader epoch ids it has
 */
public record LogVersion(long endLeaderEpochId, long settingsEpoch, Optional<Long> restoredEndOffset,
    List<Long> formerLogIds) {
  /** Describes a log that was not restored from an archive. */
  public LogVersion(long endLeaderEpochId, long settingsEpoch, Optional<Long> restoredEndOffset) {
    this(endLeaderEpochId, settingsEpoch, restoredEndOffset, List.of());
  }
}
