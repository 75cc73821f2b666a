package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.data.ProduceHandler;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Decodes and answers the requests with which a consumer finds, joins and leaves its group. */
public record MembershipHandler(Cluster cluster, GroupCoordinator coordinator, Caller caller) {
  private static final int GROUP_KEY_TYPE = 0;

  public CompletableFuture<Reply> handleFindCoordinator(Request request) {
    String problem = GroupIds.validateGroupId(GroupIds.toConsumerName(request.readString()));
    if (request.getVersion() >= 1 && request.readByte() != GROUP_KEY_TYPE) {
      // The one code with which both the Java client and librdkafka stop at once and show the message.
      return CompletableFuture
          .completedFuture(refuseLookup(KafkaError.CLUSTER_AUTHORIZATION_FAILED, ProduceHandler.NO_TRANSACTIONS));
    }
    if (problem != null) {
      return CompletableFuture.completedFuture(refuseLookup(KafkaError.INVALID_GROUP_ID, problem));
    }
    return cluster.findCoordinator().thenApply(found -> {
      if (found.isEmpty()) {
        return refuseLookup(KafkaError.COORDINATOR_NOT_AVAILABLE, "the metadata log has no leader");
      }
      Address address = found.get().kafkaAddress().orElseThrow();
      return output -> output.writeThrottleTime(1).writeError(KafkaError.NONE).writeStringSince(1, null)
          .writeInt(found.get().nodeId()).writeString(address.host()).writeInt(address.port());
    });
  }

  public CompletableFuture<Reply> handleJoinGroup(Request request) {
    return coordinator.joinGroup(caller, request, JoinRequest.parse(request))
        .thenApply(joined -> output -> output.writeThrottleTime(2).writeError(joined.error())
            .writeInt(joined.generation()).writeString(joined.protocol()).writeString(joined.leaderId())
            .writeString(joined.memberId()).writeArray(joined.members(), member -> output
                .writeString(member.memberId()).writeStringSince(5, member.instanceId())
                .writeBytes(member.subscription())));
  }

  public CompletableFuture<Reply> handleSyncGroup(Request request) {
    MemberKey key = MemberKey.parse(request, 3);
    Map<String, byte[]> assignments = new HashMap<>();
    request.readArray(() -> Map.entry(request.readString(), request.readBytes()))
        .forEach(entry -> assignments.put(entry.getKey(), entry.getValue()));
    return coordinator.syncGroup(caller, key, assignments).thenApply(
        synced -> output -> output.writeThrottleTime(1).writeError(synced.error()).writeBytes(synced.assignment()));
  }

  public CompletableFuture<Reply> handleHeartbeat(Request request) {
    return coordinator.recordHeartbeat(caller, MemberKey.parse(request, 3))
        .thenApply(error -> output -> output.writeThrottleTime(1).writeError(error));
  }

  public CompletableFuture<Reply> handleLeaveGroup(Request request) {
    String groupId = GroupIds.toConsumerName(request.readString());
    if (request.getVersion() < 3) {
      return coordinator.leaveGroup(caller, new MemberKey(groupId, -1, request.readString(), null))
          .thenApply(error -> output -> output.writeThrottleTime(1).writeError(error));
    }
    List<MemberKey> keys = request
        .readArray(() -> new MemberKey(groupId, -1, request.readString(), request.readNullableString()));
    // kafkajs ends its process with an unhandled rejection on an error of the whole response. A member that leaves
    // learns of the error from its own entry; only a tool, which removes others, needs it to find the coordinator.
    boolean isMemberLeaving = keys.size() == 1 && !keys.getFirst().memberId().isEmpty();
    return Futures.mapAll(keys, key -> coordinator.leaveGroup(caller, key).thenApply(error -> Map.entry(key, error)))
        .thenApply(results -> output -> output.writeThrottleTime(1)
            .writeError(isMemberLeaving || cluster.isCoordinator() ? KafkaError.NONE : KafkaError.NOT_COORDINATOR)
            .writeArray(results, result -> output.writeString(result.getKey().memberId())
                .writeString(result.getKey().instanceId()).writeError(result.getValue())));
  }

  private static Reply refuseLookup(KafkaError error, String message) {
    return output -> output.writeThrottleTime(1).writeError(error).writeStringSince(1, message).writeInt(-1)
        .writeString("").writeInt(-1);
  }

  /** Answers as a Kafka broker does on which the protocol of KIP-848 is disabled. */
  public static Reply refuseConsumerProtocol(Request request, Refusals refusals) {
    String reason = "Tidemark has no group.protocol=consumer; set group.protocol=classic";
    refusals.recordRefusal(KafkaRefusal.JOIN, request, "group.protocol=consumer", reason);
    return output -> output.writeByte(0) // The header's tagged fields.
        .writeThrottleTime(0).writeError(KafkaError.UNSUPPORTED_VERSION).writeShortCompactString(reason)
        .writeByte(0) // No member id.
        .writeInt(0) // Member epoch.
        .writeInt(0) // Heartbeat interval.
        .writeByte(-1) // No assignment.
        .writeByte(0); // Tagged fields.
  }
}
