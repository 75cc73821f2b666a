package io.tidemark.kafka.group;

import io.netty.buffer.Unpooled;
import io.tidemark.kafka.wire.FieldReader;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A JoinGroup request.
 *
 * @param protocols each assignor's subscription, in the order of preference
 * @param topics what a consumer subscribes to; empty for another type of group
 * @param claimsPartitions whether a consumer keeps partitions, and its positions in them, while it joins
 */
record JoinRequest(String groupId, int sessionTimeoutMillis, int rebalanceTimeoutMillis, String memberId,
    @Nullable String instanceId, String clientId, String protocolType, Map<String, byte[]> protocols,
    List<String> topics, boolean claimsPartitions, int version, int correlationId) {

  static final String CONSUMER_PROTOCOL = "consumer";
  /** librdkafka numbers its requests to all coordinators in one sequence, and a former member has sent more. */
  private static final int MAX_FIRST_JOIN_CORRELATION_ID = 5;

  static JoinRequest parse(Request request) {
    String groupId = GroupIds.toConsumerName(request.readString());
    int sessionTimeoutMillis = request.readInt();
    int rebalanceTimeoutMillis = request.getVersion() >= 1 ? request.readInt() : sessionTimeoutMillis;
    String memberId = request.readString();
    String instanceId = request.getVersion() >= 5 ? request.readNullableString() : null;
    String protocolType = request.readString();
    Map<String, byte[]> protocols = new LinkedHashMap<>();
    request.readArray(() -> Map.entry(request.readString(), request.readBytes()))
        .forEach(entry -> protocols.put(entry.getKey(), entry.getValue()));
    List<String> topics = List.of();
    boolean claimsPartitions = false;
    if (protocolType.equals(CONSUMER_PROTOCOL) && !protocols.isEmpty()) {
      FieldReader subscription = new FieldReader(Unpooled.wrappedBuffer(protocols.values().iterator().next()));
      int subscriptionVersion = subscription.readShort();
      topics = subscription.readArray(subscription::readString).stream().distinct().toList();
      claimsPartitions = subscriptionVersion >= 1 && hasOwnedPartitions(subscription);
    }
    return new JoinRequest(groupId, sessionTimeoutMillis, rebalanceTimeoutMillis, memberId, instanceId,
        request.getClientId(), protocolType, protocols, topics, claimsPartitions, request.getVersion(),
        request.getCorrelationId());
  }

  /** Some clients number the versions of their own assignors, and send none of the later fields. */
  private static boolean hasOwnedPartitions(FieldReader subscription) {
    try {
      subscription.readSlice(); // User data.
      return subscription.readInt() > 0;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Returns whether a client of librdkafka is known to be new. */
  boolean isFirstJoin() {
    return correlationId <= MAX_FIRST_JOIN_CORRELATION_ID;
  }

  MemberKey toMemberKey() {
    return new MemberKey(groupId, -1, memberId, instanceId);
  }

  /** Estimates the memory that a member needs for this request. */
  long estimateBytes() {
    int textLength = clientId.length() + protocolType.length() + (instanceId == null ? 0 : instanceId.length());
    return 1024 + 2L * textLength + 64L * topics.size() + protocols.entrySet().stream()
        .mapToLong(entry -> 128 + 2L * (entry.getKey().length() + entry.getValue().length)).sum();
  }
}
