package io.tidemark.client.internal;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the requests by which a client looks for a log's leader. A failover finds it full. In a longer
 * outage or an overload it is empty, so that waiting clients cost the nodes no more than working ones. See
 * journal/decisions/422-handshakes-and-reconnects.md.
 */
final class ProbeBudget {
  static final int MAX_PROBE_COUNT = 32;
  static final long REFILL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** When the bucket will be full again. */
  private long fullNanos;

  ProbeBudget(long nowNanos) {
    fullNanos = nowNanos;
  }

  /** Returns whether over half of the budget is spent. The rest is for the nodes that answer. */
  boolean isLow(long nowNanos) {
    return fullNanos - nowNanos > MAX_PROBE_COUNT / 2 * REFILL_NANOS;
  }

  boolean trySpend(long nowNanos) {
    long spentNanos = Math.max(0, fullNanos - nowNanos) + REFILL_NANOS;
    if (spentNanos > MAX_PROBE_COUNT * REFILL_NANOS) {
      return false;
    }
    fullNanos = nowNanos + spentNanos;
    return true;
  }
}
