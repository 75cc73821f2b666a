package io.tidemark.core.consensus;

import java.time.Duration;

/** Decides when a node's links are so slow that another voter should lead. No safety rule depends on it. */
public final class RoundTrips {
  /** A shorter round trip is not worth a change of leader. */
  public static final long MIN_SLOW_NANOS = Duration.ofMillis(150).toNanos();

  private static final int MIN_SLOWDOWN_FACTOR = 4;

  private RoundTrips() {}

  /** Returns whether {@code roundTripNanos} is slow, and several times {@code referenceNanos}. */
  public static boolean isMuchSlower(long roundTripNanos, long referenceNanos) {
    return roundTripNanos >= MIN_SLOW_NANOS && roundTripNanos / MIN_SLOWDOWN_FACTOR >= referenceNanos;
  }
}
