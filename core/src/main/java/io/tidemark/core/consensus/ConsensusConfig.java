package io.tidemark.core.consensus;

import io.tidemark.protocol.model.Membership;

/**
 * The fixed parameters of one run of a replica.
 *
 * @param initialMembership a committed membership; it is in force unless the log holds a later one
 * @param nonce a random nonzero number that no other run has
 * @param tailCacheBytes how much of the newest committed, durable entries stays in memory
 * @param maxUnflushedBytes how far any replica's memory may run ahead of its disk
 * @param isRestored whether the log starts from a restore point, so that an empty replica must never lead it
 */
public record ConsensusConfig(long logId, int nodeId, Membership initialMembership, long nonce, Timeouts timeouts,
    long tailCacheBytes, long maxUnflushedBytes, boolean isRestored) {
  private static final long MIN_CACHE_AGE_NANOS = 2_000_000_000;
  private static final double FILLING_BYTES_PER_SECOND = 128 << 20;

  /** Returns how long an entry stays cached: long enough for a busy log to fill {@link #tailCacheBytes}. */
  long getCacheAgeNanos() {
    return Math.max(MIN_CACHE_AGE_NANOS, (long) (1e9 * tailCacheBytes / FILLING_BYTES_PER_SECOND));
  }
}
