package io.tidemark.client;

import io.tidemark.protocol.message.Failure;

/** The requested offset was deleted by retention. {@link #getSnapshot()} names a snapshot to start from. */
public final class BelowFloorException extends MissingRangeException {
  BelowFloorException(Failure failure) {
    super(failure);
  }
}
