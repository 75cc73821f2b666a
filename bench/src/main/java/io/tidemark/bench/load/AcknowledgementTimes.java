package io.tidemark.bench.load;

import java.util.BitSet;

/** The ticks of 0.1 ms in which an acknowledgement arrived. Unlike gaps, those of processes merge. Thread-safe. */
final class AcknowledgementTimes {
  private static final long TICK_NANOS = 100_000;

  private final BitSet ticks = new BitSet();
  private volatile int lastTick;

  void recordTime(long nowNanos) {
    int tick = Math.clamp(nowNanos / TICK_NANOS, 0, Integer.MAX_VALUE - 1);
    if (tick != lastTick) {
      synchronized (this) {
        lastTick = tick;
        ticks.set(tick);
      }
    }
  }

  synchronized byte[] encodeTimes() {
    return ticks.toByteArray();
  }

  synchronized void addTimes(byte[] encoded) {
    ticks.or(BitSet.valueOf(encoded));
  }

  /** Returns the longest interval without an acknowledgement that overlaps {@code [startNanos, endNanos)}. */
  synchronized long findLongestGapNanos(long startNanos, long endNanos) {
    long longestNanos = 0;
    long previousNanos = 0;
    for (int tick = ticks.nextSetBit(0); tick >= 0 && previousNanos < endNanos; tick = ticks.nextSetBit(tick + 1)) {
      if (tick * TICK_NANOS >= startNanos) {
        longestNanos = Math.max(longestNanos, tick * TICK_NANOS - previousNanos);
      }
      previousNanos = tick * TICK_NANOS;
    }
    return longestNanos;
  }
}
