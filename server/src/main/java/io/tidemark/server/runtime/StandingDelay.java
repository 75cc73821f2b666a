package io.tidemark.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The lowest mean age of the entries in any 10 ms of a sample. As in CoDel, a queue that readers keep full raises that
 * minimum, whereas a stalled flush or a descheduled thread does not. See journal/decisions/212-standing-delay.md.
 */
final class StandingDelay {
  private static final long BIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private double minAgeMillis = Double.POSITIVE_INFINITY;
  private long binStartNanos;
  private long binBytes;
  /** Weighted by size, so that quiet logs, whose leaders have other clocks, add no noise. */
  private double binAgeSumMillis;

  void addEntry(long sizeBytes, long ageMillis, long nowNanos) {
    if (binBytes == 0 || nowNanos - binStartNanos >= BIN_NANOS) {
      finishBin();
      binStartNanos = nowNanos;
    }
    binBytes += sizeBytes;
    binAgeSumMillis += (double) ageMillis * sizeBytes;
  }

  /** Returns the delay of the entries since the previous call. There must be one. */
  double takeDelayMillis() {
    finishBin();
    double delayMillis = minAgeMillis;
    minAgeMillis = Double.POSITIVE_INFINITY;
    return delayMillis;
  }

  private void finishBin() {
    if (binBytes > 0) {
      minAgeMillis = Math.min(minAgeMillis, binAgeSumMillis / binBytes);
    }
    binBytes = 0;
    binAgeSumMillis = 0;
  }
}
