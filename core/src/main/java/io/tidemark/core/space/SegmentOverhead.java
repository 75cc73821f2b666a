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

  private SegmentOverhead() {}

  /** Returns the overhead of the segments from {@code segmentIndex} on that counts toward the budget. */
  public static long getChargedBytes(SegmentTable segments, int segmentIndex) {
    return Math.max(0, segments.getOverheadBytes(segmentIndex) - ALLOWANCE_BYTES);
  }

  /** Returns a position whose distance from the end of the log is the budget's use by the segments from there on. */
  public static long getChargedPosition(SegmentTable segments, int segmentIndex) {
    return segments.getStarts().get(segmentIndex).bytePosition() - getChargedBytes(segments, segmentIndex);
  }

  /** Returns the size of new segments: the budget's, unless that spends too much of it on checkpoints. */
  public static long chooseSegmentBytes(SegmentTable segments, Budget budget) {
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
