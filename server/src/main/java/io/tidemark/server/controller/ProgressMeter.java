package io.tidemark.server.controller;

import java.time.Duration;
import java.util.Optional;

/** Estimates the time that work needs from its recent rate. */
final class ProgressMeter {
  /** Progress of this long ago counts 1/e as much as that of now. */
  private static final double MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private double weightedAmount;
  private double weightedNanos;
  private long lastNanos;

  ProgressMeter(long nanoTime) {
    lastNanos = nanoTime;
  }

  void addProgress(long amount, long nanoTime) {
    double decay = StrictMath.exp((lastNanos - nanoTime) / MEMORY_NANOS);
    weightedAmount = weightedAmount * decay + amount;
    weightedNanos = weightedNanos * decay + (nanoTime - lastNanos);
    lastNanos = nanoTime;
  }

  /** Returns nothing if work remains and there has been no recent progress. */
  Optional<Long> estimateMillis(long remainingAmount, long nanoTime) {
    addProgress(0, nanoTime);
    if (remainingAmount == 0) {
      return Optional.of(0L);
    }
    return weightedAmount < 0.5
        ? Optional.empty()
        : Optional.of((long) (remainingAmount * weightedNanos / weightedAmount / 1e6));
  }
}
