package io.tidemark.core.consensus;

import io.tidemark.core.watermark.DurablePoint;

/**
 * What a leader knows about one follower.
 *
 * @param nonce the run of the follower that last replied, or 0
 * @param responsive whether it replied within the election timeout
 * @param flushWaitNanos for how long it has reported received entries without a higher durable point
 */
public record FollowerStatus(int nodeId, long nonce, boolean active, boolean responsive, DurablePoint durable,
    long flushWaitNanos) {}
