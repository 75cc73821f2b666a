package io.tidemark.bench.group;

/** Bounds on how far the clock of a process is ahead of the clock of process 0. */
public record ClockOffset(long minNanos, long maxNanos) {
  static final ClockOffset ZERO = new ClockOffset(0, 0);

  /**
   * Derives the bounds from the fact that no message arrives before it is sent. Each delay is a receive time minus a
   * send time, on two different clocks.
   */
  static ClockOffset fromDelays(long delayFromReferenceNanos, long delayToReferenceNanos) {
    return new ClockOffset(-delayToReferenceNanos, delayFromReferenceNanos);
  }

  public long getEstimateNanos() {
    return minNanos + (maxNanos - minNanos) / 2;
  }

  /** Returns the largest error of the estimate until the measurement {@code later}, if the clock drifts steadily. */
  public long getUncertaintyNanos(ClockOffset later) {
    return Math.max(Math.max(maxNanos, later.maxNanos) - getEstimateNanos(),
        getEstimateNanos() - Math.min(minNanos, later.minNanos));
  }
}
