package io.tidemark.client.internal;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.RecordFilter;
import java.time.Duration;
import java.util.Optional;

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
 * @param leaderEpochId 0, or the {@link SubscriptionListener#onHistory id} with which the records below
 *        {@code fromOffset} were read
 * @param isBareOffset whether {@code fromOffset} may be of any history, so that it is refused above a restore
 * @param proxy the only read proxy to read from
 * @param filter lets the source omit the other records; one of release 0.2.0 does not
 */
public record SubscriptionSpec(long fromOffset, boolean follow, boolean local, int nodeId, String consumerName,
    Duration timeout, long leaderEpochId, boolean isBareOffset, Optional<Address> proxy, RecordFilter filter) {
  /** Starts at {@code fromOffset} whatever precedes it. */
  public SubscriptionSpec(long fromOffset, boolean follow, boolean local, int nodeId, String consumerName,
      Duration timeout) {
    this(fromOffset, follow, local, nodeId, consumerName, timeout, 0, false, Optional.empty(), RecordFilter.ALL);
  }
  /** Returns the specification of a subscription that follows the log on any replica and never times out. */
  public static SubscriptionSpec followFrom(long fromOffset) {
    return new SubscriptionSpec(fromOffset, true, false, 0, "", Duration.ZERO);
  }

  /** Returns this specification for a reader that has the records below {@code fromOffset} from that history. */
  public SubscriptionSpec withLeaderEpochId(long id) {
    return new SubscriptionSpec(fromOffset, follow, local, nodeId, consumerName, timeout, id, false, proxy, filter);
  }

  /** Returns this specification for a reader that has the records below {@code fromOffset} from an unknown history. */
  public SubscriptionSpec withBareOffset() {
    return new SubscriptionSpec(fromOffset, follow, local, nodeId, consumerName, timeout, 0, true, proxy, filter);
  }

  /** Returns this specification with {@code newProxy} as its {@code proxy}. */
  public SubscriptionSpec withProxy(Optional<Address> newProxy) {
    return new SubscriptionSpec(fromOffset, follow, local, nodeId, consumerName, timeout, leaderEpochId, isBareOffset,
        newProxy, filter);
  }

  /** Returns this specification with {@code newFilter} as its {@code filter}. */
  public SubscriptionSpec withFilter(RecordFilter newFilter) {
    return new SubscriptionSpec(fromOffset, follow, local, nodeId, consumerName, timeout, leaderEpochId, isBareOffset,
        proxy, newFilter);
  }
}
