package io.tidemark.server.runtime;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Chooses how many bytes per second a node may send to readers, from the delay with which its replicas apply new
 * entries. It is a delay-based congestion control like LEDBAT: no limit until that delay stays above its baseline, then
 * a multiplicative decrease while it does, and a slow increase otherwise. The delay that remains at the lowest limit is
 * not the readers' doing, and becomes the baseline. See journal/decisions/121-reader-egress.md.
 */
final class ReaderRateController {
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  private static final double TOLERANCE_MILLIS = 1;
  /** While every reader gets all that it requests, a small delay has probably another cause. */
  private static final double UNCONGESTED_TOLERANCE_MILLIS = 50;
  /** Lets the baseline follow the drift between the leader's clock and this node's. */
  private static final double BASELINE_DRIFT_MILLIS = 0.01;
  /** The baseline is the highest delay of this many samples in a row, so that it includes the usual jitter. */
  private static final int WINDOW_SAMPLE_COUNT = 10;
  /** A stalled flush or an election delays fewer samples in a row. */
  private static final int ONSET_SAMPLE_COUNT = 4;
  /** How long the readers' socket buffers may keep the link busy at the lowest limit. */
  private static final int DRAIN_SAMPLE_COUNT = 25;
  private static final int FIRST_PROBE_SAMPLE_COUNT = 20;
  private static final int PROBE_INTERVAL_SAMPLE_COUNT = 100;
  private static final double DECREASE_FACTOR = 0.7;
  /** The relative increase per sample grows by this much with each undelayed sample. */
  private static final double INCREASE_STEP = 0.002;
  /** After a delay has ended, the limit returns at this factor per sample to a part of the rate that preceded it. */
  private static final double RECOVERY_FACTOR = 1.3;
  private static final double RECOVERED_FRACTION = 0.65;
  /** At the lowest limit, one reader of every log still catches up. */
  private static final double MIN_APPEND_RATE_MULTIPLE = 1.2;
  /** Readers that take less do not congest even a link of 1 Gbit/s. */
  private static final double MIN_BYTES_PER_SECOND = 8 << 20;

  private final Deque<Double> recentDelays = new ArrayDeque<>();
  private double baselineMillis = Double.NaN;
  private double limit = UNLIMITED;
  private double recoveryLimit;
  private double meanReaderRate;
  private double meanAppendRate;
  private int delayedCount;
  private int undelayedCount;
  private int lowRateCount;
  private int countUntilProbe;
  private int remainingHoldCount;

  /**
   * Takes the sample of an interval of about 100 ms, and returns the limit. All rates are in bytes per second.
   *
   * @param delayMillis the standing age of the applied entries, which includes the offset of the leaders' clocks
   * @param hasBacklog whether any records waited for a full socket
   * @param hasNetworkQueue false if the readers' round trips show that they cannot be the cause of a delay
   */
  double addSample(double delayMillis, double readerRate, double appendRate, boolean hasBacklog,
      boolean hasNetworkQueue) {
    meanAppendRate += (appendRate - meanAppendRate) / (recentDelays.size() + 1);
    meanReaderRate += (readerRate - meanReaderRate) / (recentDelays.size() + 1);
    double minLimit = Math.max(MIN_BYTES_PER_SECOND, MIN_APPEND_RATE_MULTIPLE * meanAppendRate);
    lowRateCount = Math.min(limit, readerRate) <= minLimit / DECREASE_FACTOR ? lowRateCount + 1 : 0;
    updateBaseline(delayMillis);
    boolean isDelayed = hasNetworkQueue && delayMillis > baselineMillis
        + (hasBacklog || limit != UNLIMITED ? TOLERANCE_MILLIS : UNCONGESTED_TOLERANCE_MILLIS);
    delayedCount = isDelayed ? delayedCount + 1 : 0;
    undelayedCount = isDelayed || remainingHoldCount > 0 ? 0 : undelayedCount + 1;
    if (delayedCount == 1 && remainingHoldCount == 0) {
      recoveryLimit = RECOVERED_FRACTION * Math.min(limit, Math.max(readerRate, meanReaderRate));
    }
    if (limit != UNLIMITED) {
      adjustLimit(isDelayed, hasNetworkQueue, minLimit);
    } else if (delayedCount >= ONSET_SAMPLE_COUNT && readerRate > minLimit) {
      limit = Math.max(minLimit, DECREASE_FACTOR * readerRate);
      countUntilProbe = FIRST_PROBE_SAMPLE_COUNT;
    }
    return limit;
  }

  /** Ends the limit, as when there are no appends to protect. */
  void removeLimit() {
    limit = UNLIMITED;
    remainingHoldCount = 0;
  }

  private void updateBaseline(double delayMillis) {
    recentDelays.add(delayMillis);
    if (recentDelays.size() > WINDOW_SAMPLE_COUNT) {
      recentDelays.remove();
    }
    double recentMaxMillis = Collections.max(recentDelays);
    boolean hasOtherCause = lowRateCount >= DRAIN_SAMPLE_COUNT;
    if (Double.isNaN(baselineMillis) || hasOtherCause && !isDraining()) {
      baselineMillis = recentMaxMillis;
      lowRateCount = 0;
    } else {
      baselineMillis = Math.min(baselineMillis + BASELINE_DRIFT_MILLIS, recentMaxMillis);
    }
  }

  private void adjustLimit(boolean isDelayed, boolean hasNetworkQueue, double minLimit) {
    countUntilProbe--;
    if (isDelayed && countUntilProbe <= 0) {
      // The baseline may include a queue that the readers have caused. That queue drains at the lowest limit.
      countUntilProbe = PROBE_INTERVAL_SAMPLE_COUNT;
      remainingHoldCount = WINDOW_SAMPLE_COUNT;
    }
    if (remainingHoldCount > 0) {
      remainingHoldCount = Math.max(remainingHoldCount - 1, isDraining() ? 1 : 0);
      limit = minLimit;
    } else if (isDelayed) {
      limit = Math.max(minLimit, DECREASE_FACTOR * limit);
    } else if (limit > 2 * meanReaderRate && undelayedCount >= WINDOW_SAMPLE_COUNT) {
      removeLimit();
    } else if (!hasNetworkQueue && limit < 4 * meanReaderRate) {
      limit *= RECOVERY_FACTOR;
    } else if (!isDraining()) {
      limit = Math.max(Math.max(minLimit, limit * (1 + INCREASE_STEP * undelayedCount)),
          Math.min(recoveryLimit, RECOVERY_FACTOR * limit));
    }
  }

  /** Returns whether every delay of the window's second half is clearly below the first one of the window. */
  private boolean isDraining() {
    return recentDelays.size() == WINDOW_SAMPLE_COUNT && recentDelays.stream().skip(WINDOW_SAMPLE_COUNT / 2)
        .allMatch(delayMillis -> delayMillis < recentDelays.getFirst() - TOLERANCE_MILLIS);
  }
}
