package io.tidemark.client;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Optional;

/** A reader cannot continue from its offset, and has to restore its state from a snapshot. */
public abstract sealed class MissingRangeException extends TidemarkException
    permits BelowFloorException, ConsumerEvictedException {
  MissingRangeException(Failure failure) {
    super(failure);
  }

  /** Returns the offsets that the reader missed, and what replaces them. */
  public MissingRange getMissingRange() {
    return getFailure().missingRange().orElseThrow();
  }

  /** Returns the lowest offset that can be read. */
  public long getFloorOffset() {
    return getMissingRange().floorOffset();
  }

  /** Returns a snapshot at or above the floor. Check its kind before restoring from it. */
  public Optional<SnapshotInfo> getSnapshot() {
    return getMissingRange().snapshot();
  }
}
