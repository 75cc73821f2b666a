package io.tidemark.client.internal;

import java.util.concurrent.TimeUnit;

/** Decides from a subscription's throughput when it needs blocks from several replicas, and when one suffices again. */
final class ThroughputPolicy {
  private static final long CONGESTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
  /** The part of an interval in which the source must have had a backlog. */
  private static final double MIN_CONGESTED_FRACTION = 0.75;
  private static final int MIN_MESSAGE_COUNT = 4;
  private static final double MIN_SPEEDUP = 1.1;

  private long intervalStartNanos;
  private long lastMessageNanos;
  private long intervalBytes;
  private long congestedNanos;
  private int messageCount;
  /** The throughput of the single connection while it was congested. */
  private double singleBytesPerNano;
  private long retryDelayNanos = REVIEW_INTERVAL_NANOS;
  private long retryNanos;

  ThroughputPolicy(long nowNanos) {
    retryNanos = nowNanos;
    restartInterval(nowNanos);
  }

  /** {@code isCongested} is whether the connection delayed the message, rather than its source or the listener. */
  void recordMessage(int sizeBytes, boolean isCongested, long nowNanos) {
    intervalBytes += sizeBytes;
    congestedNanos += isCongested ? nowNanos - lastMessageNanos : 0;
    lastMessageNanos = nowNanos;
    messageCount++;
  }

  boolean shouldStartBlocks(long nowNanos) {
    if (congestedNanos == 0) {
      // The interval begins with the congestion, which would otherwise have to outlast a second one.
      restartInterval(nowNanos);
      return false;
    }
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < CONGESTION_INTERVAL_NANOS || messageCount < MIN_MESSAGE_COUNT) {
      return false;
    }
    boolean isCongested = isCongested(elapsedNanos);
    singleBytesPerNano = (double) intervalBytes / elapsedNanos;
    restartInterval(nowNanos);
    return isCongested && nowNanos - retryNanos >= 0;
  }

  /** Returns whether one connection would be half idle, or the replicas share a bottleneck and gain nothing. */
  boolean shouldStopBlocks(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < REVIEW_INTERVAL_NANOS) {
      return false;
    }
    double speedup = (double) intervalBytes / elapsedNanos / singleBytesPerNano;
    boolean isIneffective = isCongested(elapsedNanos) && speedup < MIN_SPEEDUP;
    if (isIneffective) {
      delayRetry(nowNanos);
    }
    restartInterval(nowNanos);
    return isIneffective || speedup < 0.5;
  }

  /** Records that blocks have not helped. */
  void delayRetry(long nowNanos) {
    retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    retryNanos = nowNanos + retryDelayNanos;
  }

  void restartInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    lastMessageNanos = nowNanos;
    intervalBytes = 0;
    congestedNanos = 0;
    messageCount = 0;
  }

  private boolean isCongested(long elapsedNanos) {
    return (double) congestedNanos / elapsedNanos >= MIN_CONGESTED_FRACTION;
  }
}
