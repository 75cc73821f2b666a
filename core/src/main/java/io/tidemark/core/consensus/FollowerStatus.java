package io.tidemark.core.consensus;

import io.tidemark.core.watermark.DurablePoint;
import java.time.Duration;

/**
 * What a leader knows about one follower.
 *
 * @param nonce the run of the follower that last replied, or 0
 * @param responsive whether it replied within the election timeout
 * @param diskHung whether it keeps reporting received entries without a higher durable point
 * @param matched whether the end of its log is known. Until then, {@code durable} can be far too low
 */
public record FollowerStatus(int nodeId, long nonce, boolean active, boolean responsive, DurablePoint durable,
    boolean diskHung, boolean matched) {
  /** A disk counts as hung once a flush has been awaited for this long. */
  static final long HUNG_FLUSH_NANOS = Duration.ofSeconds(5).toNanos();
}
