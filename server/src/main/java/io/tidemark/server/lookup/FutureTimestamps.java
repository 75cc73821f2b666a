package io.tidemark.server.lookup;

import java.time.Duration;

/** Keeps a cut record with a wrong timestamp from failing every lookup up to that time. */
public final class FutureTimestamps {
  /** What Kafka's brokers accept by default. */
  private static final long MAX_LEAD_MILLIS = Duration.ofHours(1).toMillis();

  private FutureTimestamps() {}

  /**
   * Returns whether a lookup of {@code minTimestamp} ignores cut records, given their highest timestamp and their last
   * append time. They then precede the requested time, whatever their timestamps say.
   */
  public static boolean isIgnored(long maxTimestamp, long appendMillis, long minTimestamp) {
    return appendMillis < minTimestamp && maxTimestamp > minTimestamp && maxTimestamp - minTimestamp > MAX_LEAD_MILLIS;
  }
}
