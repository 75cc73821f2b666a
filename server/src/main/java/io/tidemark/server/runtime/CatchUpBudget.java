package io.tidemark.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A node's limit on the bytes that it reads from disk for readers and replicas that are behind. It exists to protect
 * the flushes of new records, so it applies only while the node stores some, and falls while they queue for the disk.
 * It always exceeds the append rate, or a catch-up would never end. Thread-safe. See journal/decisions/41-catch-up.md.
 */
public final class CatchUpBudget {
  private static final long ACTIVITY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SAMPLE_NANOS = ACTIVITY_NANOS / 2;
  /** Unused budget accumulates for this long, which makes up for timers and reads that complete late. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MIN_APPEND_RATE_MULTIPLE = 3;
  private static final int CONGESTED_MIN_APPEND_RATE_MULTIPLE = 2;
  private static final long CONGESTED_UNFLUSHED_BYTES = 4 << 20;
  private static final long CONGESTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int CONGESTION_DIVISOR = 4;

  private final long configuredBytesPerSecond;
  private final LongAdder appendedBytes = new LongAdder();
  private volatile long activeUntilNanos;
  private volatile long congestedUntilNanos;
  private long sampleStartNanos;
  private double appendBytesPerSecond;
  /** When the bytes charged so far will have been paid for. */
  private long paidNanos;

  /** {@code bytesPerSecond} is 0 for no limit. */
  public CatchUpBudget(long bytesPerSecond, long nowNanos) {
    configuredBytesPerSecond = bytesPerSecond;
    activeUntilNanos = nowNanos;
    congestedUntilNanos = nowNanos;
    sampleStartNanos = nowNanos;
    paidNanos = nowNanos;
  }

  /** Notes new records of a replica that has {@code unflushedBytes} waiting for the disk. Rarely takes a lock. */
  public void recordAppend(long byteCount, long unflushedBytes, long nowNanos) {
    appendedBytes.add(byteCount);
    if (activeUntilNanos - nowNanos <= ACTIVITY_NANOS - SAMPLE_NANOS) {
      sampleAppendRate(nowNanos);
    }
    if (unflushedBytes > CONGESTED_UNFLUSHED_BYTES) {
      congestedUntilNanos = nowNanos + CONGESTION_NANOS;
    }
  }

  /** Charges a completed read, and returns the nanoseconds that its caller must wait before its next one. */
  public synchronized long chargeRead(long byteCount, long nowNanos) {
    if (configuredBytesPerSecond == 0 || nowNanos - activeUntilNanos >= 0) {
      return 0;
    }
    long delayNanos = Math.max(paidNanos - nowNanos, -BURST_NANOS)
        + Math.round(byteCount * 1e9 / computeBytesPerSecond(nowNanos));
    paidNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }

  /** Appends drive the sampling, so that the first read after a long time without any sees the current rate. */
  private synchronized void sampleAppendRate(long nowNanos) {
    activeUntilNanos = nowNanos + ACTIVITY_NANOS;
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      appendBytesPerSecond = appendedBytes.sumThenReset() * 1e9 / (nowNanos - sampleStartNanos);
      sampleStartNanos = nowNanos;
    }
  }

  private double computeBytesPerSecond(long nowNanos) {
    if (nowNanos - congestedUntilNanos < 0) {
      return Math.max((double) configuredBytesPerSecond / CONGESTION_DIVISOR,
          CONGESTED_MIN_APPEND_RATE_MULTIPLE * appendBytesPerSecond);
    }
    return Math.max((double) configuredBytesPerSecond, MIN_APPEND_RATE_MULTIPLE * appendBytesPerSecond);
  }
}
