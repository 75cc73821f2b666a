package io.tidemark.core.space;

import io.tidemark.core.log.SegmentTable;

/** How the state checkpoints and other files that accompany a replica's segments count toward the log's budget. */
public final class SegmentOverhead {
  /** The part of {@link SpaceDivision#LOG_OVERHEAD_BYTES} that is for segments, and so outside the budget. */
  private static final long ALLOWANCE_BYTES = SpaceDivision.LOG_OVERHEAD_BYTES * 3 / 4;
  /** Segments are enlarged once their overhead exceeds both this size and this fraction of the budget. */
  private static final long MIN_ENLARGING_BYTES = 1 << 20;
  private static final int ENLARGING_BUDGET_DIVISOR = 64;
  /** An enlarged segment has at most this many times its own overhead, and this fraction of the budget. */
  private static final int MAX_OVERHEAD_FACTOR = 16;
  private static final int MAX_BUDGET_DIVISOR = 4;
  /**
   * Starting and deleting a segment takes about ten flushes, which no other log shares. See
   * journal/decisions/225-segments-follow-the-rate.md.
   */
  private static final long MIN_SEGMENT_MILLIS = 2_000;

  private SegmentOverhead() {}

  /** Returns the overhead of the segments from {@code segmentIndex} on that counts toward the budget. */
  public static long getChargedBytes(SegmentTable segments, int segmentIndex) {
    return Math.max(0, segments.getOverheadBytes(segmentIndex) - ALLOWANCE_BYTES);
  }

  /** Returns a position whose distance from the end of the log is the budget's use by the segments from there on. */
  public static long getChargedPosition(SegmentTable segments, int segmentIndex) {
    return segments.getStarts().get(segmentIndex).bytePosition() - getChargedBytes(segments, segmentIndex);
  }

  /** Returns the size of new segments: the budget's, unless that costs too much space or too many flushes. */
  public static long chooseSegmentBytes(SegmentTable segments, Budget budget) {
    return Math.max(computeSizeForCheckpoints(segments, budget), computeSizeForRate(segments, budget));
  }

  /** Returns a power of two, so that spares keep their size. It at most doubles, so that one burst changes little. */
  private static long computeSizeForRate(SegmentTable segments, Budget budget) {
    double factor = Math.min(2, (double) MIN_SEGMENT_MILLIS / segments.getCompletedSegmentMillis());
    long nearestBytes = Long.highestOneBit((long) (segments.getCompletedSegmentBytes() * factor * Math.sqrt(2)));
    return Math.min(nearestBytes, budget.getMaxSegmentBytes());
  }

  private static long computeSizeForCheckpoints(SegmentTable segments, Budget budget) {
    long totalBytes = budget.totalBytes();
    if (segments.getOverheadBytes(0) <= Math.max(MIN_ENLARGING_BYTES, totalBytes / ENLARGING_BUDGET_DIVISOR)) {
      return budget.getSegmentBytes();
    }
    long overheadBytes = segments.getLatestOverheadBytes();
    // This size minimizes the total overhead plus one segment, which is what a cut may leave below the floor.
    long optimalBytes = (long) Math.sqrt((double) totalBytes * overheadBytes);
    return Math.max(budget.getSegmentBytes(),
        Math.min(optimalBytes, Math.min(MAX_OVERHEAD_FACTOR * overheadBytes, totalBytes / MAX_BUDGET_DIVISOR)));
  }
}
