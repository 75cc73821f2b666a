package io.tidemark.protocol.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The consecutive offsets of a log that one Kafka connection has fetched.
 *
 * @param lastFetchOffset the offset of the last fetch, which the client repeats if the response was lost
 * @param nextOffset the end of the last response, or {@link #BEYOND_END}
 */
public record FetchRange(long firstOffset, long lastFetchOffset, long nextOffset) {
  /** The last fetch was beyond the end of the log. */
  public static final long BEYOND_END = -1;

  /**
   * Returns whether a client has reached {@code offset} without a gap from at most {@code maxStartOffset}. Several
   * readers may share {@code ranges}, so the result is false if any of them has started between the two offsets
   * and may be at {@code offset}.
   */
  public static boolean isReachedFrom(List<FetchRange> ranges, long maxStartOffset, long offset) {
    List<FetchRange> reached = new ArrayList<>();
    for (FetchRange range : ranges.stream().filter(it -> it.firstOffset <= offset)
        .sorted(Comparator.comparingLong(FetchRange::firstOffset)).toList()) {
      if (range.firstOffset <= maxStartOffset || range.nextOffset != BEYOND_END
          && reached.stream().anyMatch(previous -> previous.isContinuedAt(range.firstOffset))) {
        reached.add(range);
      } else if (range.nextOffset == BEYOND_END || range.nextOffset >= offset && range.nextOffset > range.firstOffset) {
        // Any other range may be that of a reader that has returned to an earlier connection, and extended its range.
        return false;
      }
    }
    return reached.stream().anyMatch(range -> range.nextOffset >= offset);
  }

  /** Returns whether the reader's next fetch, on any connection, may be at {@code offset}. */
  public boolean isContinuedAt(long offset) {
    return nextOffset != BEYOND_END && (offset == lastFetchOffset || offset == nextOffset);
  }
}
