package io.tidemark.core.log;

/**
 * Keeps the histories of a log on different offsets, although a restore may erase every trace of the earlier ones. Each
 * history stays below a limit that grows with the wall clock, and a restored one starts at that limit. See
 * journal/decisions/440-lost-ranges.md.
 */
public final class OffsetSchedule {
  /** How fast the limit grows. It reaches {@link #MAX_START_OFFSET} in 2097. */
  public static final long OFFSETS_PER_MILLI = 4_000;
  /** Leaves 7 * 10^12 offsets below 2^53, up to which JSON readers represent them exactly. */
  public static final long MAX_START_OFFSET = 9_000_000_000_000_000L;

  /** 2026-01-01T00:00:00Z. */
  private static final long ORIGIN_MILLIS = 1_767_225_600_000L;
  private static final long OFFSETS_PER_DAY = OFFSETS_PER_MILLI * 86_400_000;

  private OffsetSchedule() {}

  /** Returns the offset that no history of a log which was created at {@code firstOffset} has passed by that time. */
  public static long computeLimit(long firstOffset, long timeMillis) {
    return firstOffset + Math.clamp(timeMillis - ORIGIN_MILLIS, 0, MAX_START_OFFSET / OFFSETS_PER_MILLI + 1)
        * OFFSETS_PER_MILLI;
  }

  /**
   * Returns where a restored history continues. The caller refuses a result above {@link #MAX_START_OFFSET}.
   *
   * @param usedEndOffset the highest offset that any history is known to have reached or claimed
   */
  public static long chooseStartOffset(long firstOffset, long usedEndOffset, long timeMillis) {
    long limit = computeLimit(firstOffset, timeMillis);
    // A limit that is not above the used offsets shows a wrong clock, now or at an earlier restore. The log then skips
    // one to two days of the schedule, depending on that clock, so that two such restores still differ.
    long offset = limit > usedEndOffset ? limit
        : usedEndOffset + OFFSETS_PER_DAY + Math.floorMod(timeMillis * OFFSETS_PER_MILLI, OFFSETS_PER_DAY);
    return Math.ceilDiv(offset, EntryHeader.LOST_END_UNIT) * EntryHeader.LOST_END_UNIT;
  }

  /** Describes why a log cannot continue at {@code startOffset}, which exceeds {@link #MAX_START_OFFSET}. */
  public static String describeExhaustion(String logName, long startOffset) {
    return "log '" + logName + "' would continue at offset " + startOffset + " after its restore, above the limit "
        + MAX_START_OFFSET + "; correct the clock, or copy its records to a log that is created with --first-offset 0";
  }
}
