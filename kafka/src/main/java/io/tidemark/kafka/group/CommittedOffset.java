package io.tidemark.kafka.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.KafkaCommit;
import org.jspecify.annotations.Nullable;

/** What an OffsetCommit request stores for one partition. */
record CommittedOffset(long offset, String metadata) {
  /** Returns why no log accepts this commit, or null. */
  @Nullable
  Failure checkLimits() {
    if (metadata.length() > KafkaCommit.MAX_METADATA_LENGTH) {
      return Failure.of(ErrorCode.RECORD_TOO_LARGE, "commit metadata of " + metadata.length() + " characters exceeds "
          + KafkaCommit.MAX_METADATA_LENGTH + "; shorten it");
    }
    return offset < 0 ? Failure.of(ErrorCode.INVALID_ARGUMENT, "offset " + offset + " is negative") : null;
  }
}
