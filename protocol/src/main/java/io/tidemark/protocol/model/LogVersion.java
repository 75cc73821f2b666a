package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What a client names in a {@link Precondition}.
 *
 * @param endLeaderEpochId the leader epoch id of the log's last record, or 0
 * @param settingsEpoch changes with every update of the settings; 0 before the first in format 3
 * @param restoredEndOffset the lowest end to which the log was restored without a lost range, as before format 5. A
 *        higher offset is ambiguous without a leader epoch id
 * @param formerLogIds the logs from whose archives this one was restored, and whose leader epoch ids it has
 */
public record LogVersion(long endLeaderEpochId, long settingsEpoch, Optional<Long> restoredEndOffset,
    List<Long> formerLogIds, LostRanges lostRanges) {
  /** Describes a log that was not restored from an archive. */
  public LogVersion(long endLeaderEpochId, long settingsEpoch, Optional<Long> restoredEndOffset) {
    this(endLeaderEpochId, settingsEpoch, restoredEndOffset, List.of(), LostRanges.NONE);
  }

  /** Returns this version for a log whose last record has {@code leaderEpochId}. */
  public LogVersion withEndLeaderEpochId(long leaderEpochId) {
    return new LogVersion(leaderEpochId, settingsEpoch, restoredEndOffset, formerLogIds, lostRanges);
  }

  /** Returns the restored end that makes {@code offset} ambiguous without a leader epoch id, if there is one. */
  public Optional<Long> findRestoreBelow(long offset) {
    return restoredEndOffset.filter(endOffset -> endOffset < offset).or(() -> lostRanges.findSharedOffsetBelow(offset));
  }
}
