package io.tidemark.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;

/**
 * Gives appends priority on a node's disk over catch-up, cold reads, uploads and scrubbing. Their reads share one rate
 * limit, which halves while flushes are slower than without those reads, and otherwise rises again. A node that stores
 * no records has no limit. Thread-safe. See journal/decisions/171-background-reads.md.
 */
public final class BackgroundReadLimiter {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_SAMPLE_FLUSH_COUNT = 8;
  /** Unused rate accumulates for this long, which makes up for timers and reads that complete late. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  /** The highest limit is the configured rate, or this multiple of the node's append rate if that is more. */
  private static final double APPEND_RATE_MULTIPLE = 3.5;
  /** The lowest limit as a share of the highest, and the increase per sample. */
  private static final double SHARE_STEP = 1.0 / 16;
  private static final double TOLERATED_FLUSH_FACTOR = 2;
  private static final long TOLERATED_FLUSH_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
  private static final int BASELINE_SAMPLE_COUNT = 16;
  /** A delay that the lowest limit does not end has another cause, and enters the baseline this slowly. */
  private static final int DRIFT_SAMPLE_COUNT = 300;

  private final long configuredBytesPerSecond;
  private final LongAdder appendedBytes = new LongAdder();
  private final LongAdder flushCount = new LongAdder();
  /** The mean of the logarithms gives the geometric mean, which a few stalled flushes hardly move. */
  private final DoubleAdder flushLogarithmSum = new DoubleAdder();
  private volatile long activeUntilNanos;
  private volatile long sampleStartNanos;
  private long readBytes;
  private double appendBytesPerSecond;
  private double baselineFlushNanos = Double.NaN;
  private double share = 1;
  /** When the bytes charged so far will have been paid for. */
  private long paidNanos;

  /** {@code bytesPerSecond} is 0 for no limit. */
  public BackgroundReadLimiter(long bytesPerSecond, long nowNanos) {
    configuredBytesPerSecond = bytesPerSecond;
    activeUntilNanos = nowNanos;
    sampleStartNanos = nowNanos;
    paidNanos = nowNanos;
  }

  /** Notes a flush for which an append may have waited. Rarely takes a lock. */
  public void recordFlush(long elapsedNanos, long nowNanos) {
    flushLogarithmSum.add(Math.log(Math.max(1.0, (double) elapsedNanos)));
    flushCount.increment();
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS && flushCount.sum() >= MIN_SAMPLE_FLUSH_COUNT) {
      takeSample(nowNanos);
    }
  }

  /** Returns whether the limit is lowered. Work without a deadline then waits. */
  public synchronized boolean isYielding(long nowNanos) {
    return isLimited(nowNanos) && share < 1;
  }

  void recordAppend(long byteCount, long nowNanos) {
    appendedBytes.add(byteCount);
    if (activeUntilNanos - nowNanos <= IDLE_TIMEOUT_NANOS - SAMPLE_NANOS) {
      activeUntilNanos = nowNanos + IDLE_TIMEOUT_NANOS;
    }
  }

  /** Charges a completed read, and returns the nanoseconds until the next, which are at most {@code maxDelayNanos}. */
  synchronized long chargeRead(long byteCount, long maxDelayNanos, long nowNanos) {
    readBytes += byteCount;
    if (!isLimited(nowNanos)) {
      return 0;
    }
    long debtNanos = Math.max(paidNanos - nowNanos, -BURST_NANOS);
    long delayNanos =
        Math.min(debtNanos + Math.round(byteCount * 1e9 / (share * getMaxBytesPerSecond())), maxDelayNanos);
    paidNanos = nowNanos + Math.max(debtNanos, delayNanos);
    return Math.max(0, delayNanos);
  }

  private boolean isLimited(long nowNanos) {
    return configuredBytesPerSecond > 0 && nowNanos - activeUntilNanos < 0;
  }

  private double getMaxBytesPerSecond() {
    return Math.max((double) configuredBytesPerSecond, APPEND_RATE_MULTIPLE * appendBytesPerSecond);
  }

  private synchronized void takeSample(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos < SAMPLE_NANOS) {
      return;
    }
    sampleStartNanos = nowNanos;
    appendBytesPerSecond = appendedBytes.sumThenReset() * 1e9 / elapsedNanos;
    double flushNanos = Math.exp(flushLogarithmSum.sumThenReset() / flushCount.sumThenReset());
    boolean isReading = readBytes * 1e9 / elapsedNanos > SHARE_STEP / 2 * configuredBytesPerSecond;
    readBytes = 0;
    if (Double.isNaN(baselineFlushNanos)) {
      baselineFlushNanos = flushNanos;
    } else if (!isReading || flushNanos < baselineFlushNanos) {
      baselineFlushNanos *= Math.pow(flushNanos / baselineFlushNanos, 1.0 / BASELINE_SAMPLE_COUNT);
    } else if (share == SHARE_STEP) {
      baselineFlushNanos *= Math.pow(flushNanos / baselineFlushNanos, 1.0 / DRIFT_SAMPLE_COUNT);
    }
    boolean isDelayed = flushNanos > TOLERATED_FLUSH_FACTOR * baselineFlushNanos + TOLERATED_FLUSH_NANOS;
    share = Math.clamp(isDelayed ? share / 2 : share + SHARE_STEP, SHARE_STEP, 1);
  }
}
