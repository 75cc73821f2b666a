package io.tidemark.kafka.group;

import java.time.Duration;

/**
 * Detects a member that keeps repeating a commit which its partition cannot store. A synchronous commit then blocks the
 * application, and so its other partitions. Automatic commits are too far apart to count. Used on the coordinator's
 * loop.
 */
final class FailingCommits {
  /** Shorter failures are left to the client's retries, since a rebalance fails the commit and repeats its records. */
  static final long MIN_DURATION_NANOS = Duration.ofSeconds(10).toNanos();
  /** Above the longest default backoff of kafka-clients, and below its interval of automatic commits. */
  static final long MAX_BACKOFF_NANOS = Duration.ofSeconds(2).toNanos();
  /** Bounds the effect of failures that no later request has refuted. */
  static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();

  private boolean isFailing;
  private long firstFailureNanos;
  private long lastFailureNanos;

  /** {@code startNanos} is the arrival of the commit. */
  void recordFailure(long startNanos, long nowNanos) {
    if (!isFailing || startNanos - lastFailureNanos > MAX_BACKOFF_NANOS) {
      firstFailureNanos = startNanos;
    }
    isFailing = true;
    lastFailureNanos = nowNanos;
  }

  void clear() {
    isFailing = false;
  }

  boolean blocksMember(long nowNanos) {
    return isFailing && lastFailureNanos - firstFailureNanos >= MIN_DURATION_NANOS
        && nowNanos - lastFailureNanos < SUSPENSION_NANOS;
  }
}
