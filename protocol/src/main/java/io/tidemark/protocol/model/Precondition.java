package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * The state of a log that the sender of a command saw. The log refuses the command if the part that it depends on has
 * changed.
 *
 * @param leaderEpochId the id with which the records below the command's offset were read, or 0
 * @param consumerEpoch the read epoch or the instance's epoch of the command's consumer, or 0. For the opening of
 *        a session, the index from which no other may have opened its name
 * @param settingsEpoch see {@link LogVersion}
 * @param isForced whether the command applies to whatever state the log has
 */
public record Precondition(long leaderEpochId, long consumerEpoch, Optional<Long> settingsEpoch, boolean isForced) {
  public static final Precondition FORCED = new Precondition(0, 0, Optional.empty(), true);

  /** Names no history and no settings. */
  public static Precondition ofConsumerEpoch(long consumerEpoch) {
    return new Precondition(0, consumerEpoch, Optional.empty(), false);
  }
}
