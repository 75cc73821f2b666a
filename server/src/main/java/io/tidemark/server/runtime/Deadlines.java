package io.tidemark.server.runtime;

import java.time.Duration;
import java.util.OptionalLong;

/** Arithmetic for deadlines on an event loop's monotonic clock, whose values may be negative and may overflow. */
public final class Deadlines {
  /** Replicas check their services' deadlines at multiples of this, so that those of an event loop share wakeups. */
  public static final long RESOLUTION_NANOS = Duration.ofMillis(100).toNanos();
  /** The coarser alignment of cleanup after a log's last entry. */
  public static final long CLEANUP_RESOLUTION_NANOS = Duration.ofSeconds(1).toNanos();

  private Deadlines() {}

  public static OptionalLong createIf(boolean condition, long deadlineNanos) {
    return condition ? OptionalLong.of(deadlineNanos) : OptionalLong.empty();
  }

  public static long selectEarlier(long firstNanos, long secondNanos) {
    return firstNanos - secondNanos <= 0 ? firstNanos : secondNanos;
  }

  /** Returns empty if all {@code deadlines} are empty. */
  public static OptionalLong findEarliest(OptionalLong... deadlines) {
    OptionalLong earliest = OptionalLong.empty();
    for (OptionalLong deadline : deadlines) {
      if (earliest.isEmpty() || isDue(deadline, earliest.getAsLong())) {
        earliest = deadline;
      }
    }
    return earliest;
  }

  public static boolean isDue(OptionalLong deadline, long nowNanos) {
    return deadline.isPresent() && nowNanos - deadline.getAsLong() >= 0;
  }

  /** Returns the last multiple of {@code resolutionNanos} at or before {@code nanoTime}. */
  public static long roundDown(long nanoTime, long resolutionNanos) {
    return nanoTime - Math.floorMod(nanoTime, resolutionNanos);
  }

  /** Returns the first multiple of {@code resolutionNanos} at or after {@code nanoTime}. */
  public static long roundUp(long nanoTime, long resolutionNanos) {
    return nanoTime - Math.ceilMod(nanoTime, resolutionNanos);
  }
}
