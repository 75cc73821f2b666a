package io.tidemark.kafka.group;

import java.time.Instant;

/**
 * Numbers the generations of all groups. Connect requires them to increase, also after its group was empty or had
 * another coordinator. Used on the coordinator's loop.
 */
final class Generations {
  private static final long ORIGIN_SECONDS = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  private int maxGeneration;

  int getMaxGeneration() {
    return maxGeneration;
  }

  /** The time covers the generations that were not stored: those before format 4, and those that a restore lost. */
  void restoreMaxGeneration(int storedGeneration, long timeMillis) {
    maxGeneration = Math.max(Math.max(maxGeneration, storedGeneration),
        Math.clamp(timeMillis / 1000 - ORIGIN_SECONDS, 0, Integer.MAX_VALUE / 2));
  }

  /** {@code previous} is 0 for a group that has no generation in memory. */
  int allocateNext(int previous) {
    int base = previous == 0 ? maxGeneration : previous;
    if (base == Integer.MAX_VALUE) {
      base = 0;
      maxGeneration = 0;
    }
    maxGeneration = Math.max(maxGeneration, base + 1);
    return base + 1;
  }
}
