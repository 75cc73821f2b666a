package io.tidemark.server.metrics;

import io.tidemark.protocol.model.HistoryPoint;
import java.util.Arrays;

/** Counts durations in buckets whose bounds double from 64 µs to 16.8 s. Not thread-safe. */
public final class LatencyHistogram {
  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = 20;

  private static final long FIRST_BOUND_NANOS = 64_000;

  private final long[] counts = new long[BUCKET_COUNT];
  private long sumNanos;
  private long maxNanos;

  /** Returns the longest duration that a bucket counts. */
  public static double getUpperBoundSeconds(int bucketIndex) {
    return bucketIndex == BUCKET_COUNT - 1 ? Double.POSITIVE_INFINITY : (FIRST_BOUND_NANOS << bucketIndex) / 1e9;
  }

  public void addDuration(long nanos) {
    long multiple = Math.max(0, nanos - 1) / FIRST_BOUND_NANOS;
    counts[Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(multiple))]++;
    sumNanos += nanos;
    maxNanos = Math.max(maxNanos, nanos);
  }

  public long[] copyCounts() {
    return counts.clone();
  }

  public long getSumNanos() {
    return sumNanos;
  }

  /** Needs at least one duration. The percentile is interpolated within its bucket. */
  public HistoryPoint.Latency summarizeDurations() {
    long totalCount = Arrays.stream(counts).sum();
    long rank = Math.ceilDiv(99 * totalCount, 100);
    int index = 0;
    for (; rank > counts[index]; index++) {
      rank -= counts[index];
    }
    double lowerNanos = index == 0 ? 0 : 1e9 * getUpperBoundSeconds(index - 1);
    double upperNanos = Math.min((double) maxNanos, 1e9 * getUpperBoundSeconds(index));
    return new HistoryPoint.Latency(totalCount, sumNanos / totalCount / 1000,
        (long) (lowerNanos + (upperNanos - lowerNanos) * rank / counts[index]) / 1000, maxNanos / 1000);
  }

  void addAll(LatencyHistogram other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    sumNanos += other.sumNanos;
    maxNanos = Math.max(maxNanos, other.maxNanos);
  }
}
