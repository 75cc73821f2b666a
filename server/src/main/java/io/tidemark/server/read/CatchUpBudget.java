package io.tidemark.server.read;

import java.util.concurrent.TimeUnit;

/**
 * A node's limit on the bytes that it reads from disk for readers and replicas that are behind. It applies only while
 * the node stores new records, since it exists to protect their flushes. Thread-safe.
 */
public final class CatchUpBudget {
  private static final long ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** Unused budget accumulates for this long, which makes up for timers and reads that complete late. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final long bytesPerSecond;
  private volatile long activeUntilNanos;
  /** When the bytes charged so far will have been paid for. */
  private long paidNanos;

  /** {@code bytesPerSecond} is 0 for no limit. */
  public CatchUpBudget(long bytesPerSecond, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    activeUntilNanos = nowNanos;
    paidNanos = nowNanos;
  }

  /** Notes that the node is storing records. Most calls only read, so event loops do not contend. */
  void recordAppend(long nowNanos) {
    if (activeUntilNanos - nowNanos < ACTIVITY_NANOS / 2) {
      activeUntilNanos = nowNanos + ACTIVITY_NANOS;
    }
  }

  /** Charges a completed read, and returns the nanoseconds that its caller must wait before its next one. */
  public synchronized long chargeRead(long byteCount, long nowNanos) {
    if (bytesPerSecond == 0 || nowNanos - activeUntilNanos >= 0) {
      return 0;
    }
    long delayNanos = Math.max(paidNanos - nowNanos, -BURST_NANOS)
        + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
    paidNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }
}
