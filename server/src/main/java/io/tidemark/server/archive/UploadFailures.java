package io.tidemark.server.archive;

import java.util.OptionalLong;

/** When an upload that this replica coordinated last failed. Used on the replica's event loop. */
public final class UploadFailures {
  private OptionalLong lastFailureNanos = OptionalLong.empty();

  /** Returns whether the last failure is at or after {@code startNanos}, and before {@code endNanos}. */
  public boolean isLastFailureBetween(long startNanos, long endNanos) {
    return lastFailureNanos.stream().anyMatch(nanos -> nanos - startNanos >= 0 && nanos - endNanos < 0);
  }

  void recordFailure(long nowNanos) {
    lastFailureNanos = OptionalLong.of(nowNanos);
  }
}
