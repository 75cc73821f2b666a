package io.tidemark.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * One replica's use of the node's {@link BackgroundReadLimiter}. However low that limit is, each sequence of reads may
 * proceed faster than this log grows, or a catch-up would never end. That minimum lapses during a burst of appends.
 * Used on the replica's event loop.
 */
public final class CatchUpBudget {
  private static final double MIN_APPEND_RATE_MULTIPLE = 2;
  /** An append rate above this multiple of its mean is a burst. */
  private static final double BURST_RATE_MULTIPLE = 1.25;
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  /** A rise of the append rate counts as a burst for about this long. */
  private static final long MEAN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final BackgroundReadLimiter limiter;
  private long sampleStartNanos;
  private long appendedBytes;
  private double recentBytesPerNano;
  private double meanBytesPerNano;

  public CatchUpBudget(BackgroundReadLimiter limiter, long nowNanos) {
    this.limiter = limiter;
    sampleStartNanos = nowNanos;
  }

  /** Creates a budget that shares its limit with no other. {@code bytesPerSecond} is 0 for no limit. */
  public CatchUpBudget(long bytesPerSecond, long nowNanos) {
    this(new BackgroundReadLimiter(bytesPerSecond, nowNanos), nowNanos);
  }

  public void recordAppend(long byteCount, long nowNanos) {
    appendedBytes += byteCount;
    limiter.recordAppend(byteCount, nowNanos);
    sampleAppendRate(nowNanos);
  }

  /** Charges a completed read, and returns the nanoseconds that its caller must wait before its next one. */
  public long chargeRead(long byteCount, long nowNanos) {
    return chargeRead(byteCount, 0, nowNanos);
  }

  /** Like {@link #chargeRead(long, long)}, for a read whose duration {@code readNanos} lowers the caller's rate. */
  public long chargeRead(long byteCount, long readNanos, long nowNanos) {
    sampleAppendRate(nowNanos);
    double burstBytesPerNano = BURST_RATE_MULTIPLE * meanBytesPerNano;
    double burstFactor = recentBytesPerNano > burstBytesPerNano ? burstBytesPerNano / recentBytesPerNano : 1;
    double minBytesPerNano = MIN_APPEND_RATE_MULTIPLE * recentBytesPerNano * Math.pow(burstFactor, 4);
    long maxDelayNanos = minBytesPerNano > 0 ? (long) (byteCount / minBytesPerNano) - readNanos : Long.MAX_VALUE;
    return limiter.chargeRead(byteCount, maxDelayNanos, nowNanos);
  }

  private void sampleAppendRate(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      recentBytesPerNano = (double) appendedBytes / elapsedNanos;
      meanBytesPerNano += (recentBytesPerNano - meanBytesPerNano) * Math.min(1, (double) elapsedNanos / MEAN_NANOS);
      appendedBytes = 0;
      sampleStartNanos = nowNanos;
    }
  }
}
