package io.tidemark.server.read;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** How far the readers of one source have been sent records. Used on the source's event loop. */
public final class ReaderPositions {
  private static final long ACTIVITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * The offsets of the readers at one time. A reader is active if it has recently been sent records.
   *
   * @param maxOffset {@link Long#MAX_VALUE} without readers, as is {@code minActiveOffset} without active ones
   */
  public record Summary(long maxOffset, boolean isMaxActive, long minActiveOffset) {}

  /** Written on the event loop of one subscription, or on that of the source while the subscription waits for it. */
  static final class Position {
    private volatile long offset;
    private volatile long updateNanos;

    void update(long newOffset, long nowNanos) {
      offset = newOffset;
      updateNanos = nowNanos;
    }
  }

  private final Set<Position> positions = new LinkedHashSet<>();

  ReaderPositions() {}

  /** Summarizes the readers at or above {@code minOffset}. */
  public Summary summarize(long minOffset, long nowNanos) {
    long maxOffset = -1;
    long maxActiveOffset = -1;
    long minActiveOffset = Long.MAX_VALUE;
    for (Position position : positions) {
      long offset = position.offset;
      if (offset >= minOffset) {
        maxOffset = Math.max(maxOffset, offset);
        if (nowNanos - position.updateNanos < ACTIVITY_TIMEOUT_NANOS) {
          maxActiveOffset = Math.max(maxActiveOffset, offset);
          minActiveOffset = Math.min(minActiveOffset, offset);
        }
      }
    }
    return new Summary(maxOffset < 0 ? Long.MAX_VALUE : maxOffset,
        maxActiveOffset == maxOffset, minActiveOffset);
  }

  void addPosition(Position position) {
    positions.add(position);
  }

  void removePosition(Position position) {
    positions.remove(position);
  }
}
