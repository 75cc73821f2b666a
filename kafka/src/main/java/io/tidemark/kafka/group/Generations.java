package io.tidemark.kafka.group;

import java.time.Instant;

/**
 * Numbers a group's generations. Membership is not replicated, so the number carries what the next coordinator needs:
 * its low bits are the count of members, and the others start from the time, so that it also grows across coordinators.
 */
final class Generations {
  /** The member count of a generation that has too many to encode. */
  static final int UNKNOWN_COUNT = 0;

  private static final int STEP = 16;
  private static final long ORIGIN_SECONDS = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();
  /** Release 0.3.0 counted from 1, without a member count. */
  private static final int MIN_ENCODED_GENERATION = 1 << 24;
  /** Limits how far the generation that a client reports can advance the next one. */
  private static final int MAX_LEAD = 1 << 26;

  private Generations() {}

  static int computeNext(int previous, int memberCount, long timeMillis) {
    long base =
        Math.clamp(timeMillis / 1000 - ORIGIN_SECONDS, MIN_ENCODED_GENERATION, Integer.MAX_VALUE - 2L * MAX_LEAD);
    long next = (Math.max(base, previous > base + MAX_LEAD ? 0 : previous) / STEP + 1) * STEP;
    return (int) next + (memberCount < STEP ? memberCount : UNKNOWN_COUNT);
  }

  static int getMemberCount(int generation) {
    return generation < MIN_ENCODED_GENERATION ? UNKNOWN_COUNT : generation % STEP;
  }
}
