package io.tidemark.server.lookup;

import io.tidemark.core.state.TimestampGaps;
import io.tidemark.core.state.TimestampIndex;

/** Keeps a cut record with a wrong timestamp from failing every lookup up to that time. */
public final class FutureTimestamps {
  private FutureTimestamps() {}

  /** Returns whether a lookup of {@code minTimestamp} ignores a cut record, which then precedes the requested time. */
  public static boolean isIgnored(long timestamp, long appendMillis, long minTimestamp) {
    return appendMillis < minTimestamp && timestamp > minTimestamp
        && timestamp - minTimestamp > TimestampGaps.MAX_LEAD_MILLIS;
  }

  /** Returns whether it ignores all matches in {@code index}, of which none was appended after {@code appendMillis}. */
  public static boolean ignoresAll(TimestampIndex index, long appendMillis, long minTimestamp) {
    return appendMillis < minTimestamp && index.hasOnlyFutureMatches(minTimestamp);
  }
}
