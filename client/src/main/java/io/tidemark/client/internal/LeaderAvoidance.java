package io.tidemark.client.internal;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Decides when a reader that is served by the leader tries a follower instead. The delay is random, so that the readers
 * of a new leader do not all move at once, and doubles while the reader keeps coming back to the leader.
 */
final class LeaderAvoidance {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final RandomGenerator random;
  private long delayNanos = MIN_DELAY_NANOS;
  private long moveNanos;
  private boolean moveScheduled;

  LeaderAvoidance(RandomGenerator random) {
    this.random = random;
  }

  /** Takes note of a message with records, and returns whether the reader should move now. */
  boolean shouldMove(boolean fromLeader, long nowNanos) {
    if (!fromLeader) {
      moveScheduled = false;
      delayNanos = MIN_DELAY_NANOS;
    } else if (!moveScheduled) {
      moveScheduled = true;
      moveNanos = nowNanos + delayNanos + random.nextLong(delayNanos);
    } else if (nowNanos - moveNanos >= 0) {
      moveScheduled = false;
      delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
      return true;
    }
    return false;
  }
}
