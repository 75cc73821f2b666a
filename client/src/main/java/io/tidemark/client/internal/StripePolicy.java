package io.tidemark.client.internal;

import io.tidemark.protocol.stripe.Slots;
import java.util.concurrent.TimeUnit;

/**
 * Decides from a subscription's throughput when it needs several connections, and when one suffices again, and from its
 * backlog whether the stripes consist of {@linkplain Slots blocks}.
 */
final class StripePolicy {
  private static final long CONGESTION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long REVIEW_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);
  /** The part of an interval in which the source must have had a backlog. */
  private static final double MIN_CONGESTED_FRACTION = 0.75;
  private static final int MIN_MESSAGE_COUNT = 4;
  private static final double MIN_SPEEDUP = 1.1;
  /** A smaller backlog is in the sources' caches, where the hash divides it more evenly. */
  private static final long MIN_BLOCK_BACKLOG_BYTES = 64 << 20;
  private static final int BLOCKS_PER_WINDOW = 8;
  private static final int MAX_BLOCK_BYTES = 1 << 20;

  /** The block size, which is rounded up to a power of two of records. */
  private final int blockBytes;
  /** The recently delivered records; the weight of a delivery decays with the bytes that follow it. */
  private double recentBytes;
  private double recentRecordCount;
  private long backlogRecordCount;
  private long intervalStartNanos;
  private long lastMessageNanos;
  private long intervalBytes;
  private long congestedNanos;
  private int messageCount;
  /** The throughput of the single connection while it was congested. */
  private double singleBytesPerNano;
  private long retryDelayNanos = REVIEW_INTERVAL_NANOS;
  private long retryNanos;

  StripePolicy(int windowBytes, long nowNanos) {
    blockBytes = Math.min(MAX_BLOCK_BYTES, windowBytes / BLOCKS_PER_WINDOW);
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

  /** {@code remainingRecordCount} is how far the log's end is beyond the delivered records. */
  void recordDelivery(int sizeBytes, long recordCount, long remainingRecordCount) {
    double decay = Math.max(0, 1 - (double) sizeBytes / MIN_BLOCK_BACKLOG_BYTES);
    recentBytes = decay * recentBytes + sizeBytes;
    recentRecordCount = decay * recentRecordCount + (double) recordCount;
    backlogRecordCount = remainingRecordCount;
  }

  int chooseBlockBits() {
    return estimateBacklogBytes() > MIN_BLOCK_BACKLOG_BYTES ? computeBlockBits() : Slots.NO_BLOCKS;
  }

  /** Returns whether {@link #chooseBlockBits} differs too little from {@code blockBits} to start the stripes again. */
  boolean acceptsBlockBits(int blockBits) {
    return blockBits == Slots.NO_BLOCKS
        ? estimateBacklogBytes() < 3 * MIN_BLOCK_BACKLOG_BYTES
        : estimateBacklogBytes() > 2 * blockBytes && Math.abs(blockBits - computeBlockBits()) <= 1;
  }

  boolean shouldStartStripes(long nowNanos) {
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

  /** Returns whether one connection would be half idle, or the stripes share a bottleneck and gain nothing. */
  boolean shouldStopStripes(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (elapsedNanos < REVIEW_INTERVAL_NANOS) {
      return false;
    }
    double speedup = (double) intervalBytes / elapsedNanos / singleBytesPerNano;
    boolean isIneffective = isCongested(elapsedNanos) && speedup < MIN_SPEEDUP;
    if (isIneffective) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
      retryNanos = nowNanos + retryDelayNanos;
    }
    restartInterval(nowNanos);
    return isIneffective || speedup < 0.5;
  }

  void restartInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    lastMessageNanos = nowNanos;
    intervalBytes = 0;
    congestedNanos = 0;
    messageCount = 0;
  }

  private double getBytesPerRecord() {
    return recentBytes / Math.max(1, recentRecordCount);
  }

  private double estimateBacklogBytes() {
    return (double) backlogRecordCount * getBytesPerRecord();
  }

  private int computeBlockBits() {
    long recordCount = Math.max(1, (long) (blockBytes / Math.max(1, getBytesPerRecord())));
    return Long.SIZE - Long.numberOfLeadingZeros(recordCount);
  }

  private boolean isCongested(long elapsedNanos) {
    return (double) congestedNanos / elapsedNanos >= MIN_CONGESTED_FRACTION;
  }
}
