package io.tidemark.client.internal;

import io.tidemark.protocol.message.LogRequest;
import java.time.Duration;

/**
 * What a subscription reads.
 *
 * @param fromOffset an offset, {@link LogRequest#FROM_FLOOR} or {@link LogRequest#FROM_END}
 * @param follow whether to continue beyond the end that the log had when the subscription opened
 * @param local whether to skip the ReadIndex barrier, so that no majority is needed
 * @param nodeId the only node to read from, or 0 for any replica
 * @param consumerName the consumer on whose behalf to read, or empty
 * @param timeout how long to look for a replica before failing, or zero for no limit; a subscription that follows the
 *        log has no limit once it has opened
 */
public record SubscriptionSpec(long fromOffset, boolean follow, boolean local, int nodeId, String consumerName,
    Duration timeout) {
  /** Returns the specification of a subscription that follows the log on any replica and never times out. */
  public static SubscriptionSpec followFrom(long fromOffset) {
    return new SubscriptionSpec(fromOffset, true, false, 0, "", Duration.ZERO);
  }
}
