package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.topic.MetadataHandler;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Shows groups to Kafka's tools. Every consumer is a group, whichever protocol registered it. */
public record GroupListHandler(Cluster cluster, GroupCoordinator coordinator, Caller caller,
    ObservedEpochs observedEpochs) {
  /** Clients ask every node and merge the answers, so only the replicas of the metadata log do the work. */
  public CompletableFuture<Reply> handleListGroups() {
    CompletableFuture<Optional<List<String>>> consumers = cluster.holdsMetadataReplica()
        ? ConsumerScan.listNames(caller)
        : CompletableFuture.completedFuture(Optional.of(List.of()));
    return consumers.thenCombine(coordinator.listGroups(caller), (names, active) -> {
      Map<String, String> types = new TreeMap<>(active);
      names.orElse(List.of()).forEach(name -> types.putIfAbsent(name, JoinRequest.CONSUMER_PROTOCOL));
      return output -> output.writeThrottleTime(1)
          .writeError(names.isPresent() ? KafkaError.NONE : KafkaError.COORDINATOR_LOAD_IN_PROGRESS)
          .writeArray(types.entrySet(),
              entry -> output.writeString(GroupIds.toGroupId(entry.getKey())).writeString(entry.getValue()));
    });
  }

  public CompletableFuture<Reply> handleDescribeGroups(Request request) {
    List<String> groupIds = request.readArray(request::readString).stream().distinct().toList();
    observedEpochs.markAsTool();
    return ConsumerScan.listNames(caller).thenApply(names -> names.map(Set::copyOf))
        .thenCompose(names -> Futures.mapAll(groupIds, groupId -> {
          String name = GroupIds.toConsumerName(groupId);
          return coordinator.describeGroup(caller, name)
              .thenApply(description -> Map.entry(groupId, completeDescription(name, description, names)));
        }))
        .thenApply(groups -> output -> output.writeThrottleTime(1).writeArray(groups,
            group -> writeGroup(output, group.getKey(), group.getValue())));
  }

  /** A group without members exists only if it is a consumer of some log. */
  private static Group.Description completeDescription(String groupId, Group.Description description,
      Optional<Set<String>> consumerNames) {
    if (description.error() != KafkaError.NONE || !description.members().isEmpty()) {
      return description;
    }
    return consumerNames
        .map(names -> names.contains(groupId) ? description : Group.Description.withoutMembers(KafkaError.NONE, "Dead"))
        .orElse(Group.Description.withoutMembers(KafkaError.COORDINATOR_LOAD_IN_PROGRESS, ""));
  }

  private static void writeGroup(ResponseWriter output, String groupId, Group.Description group) {
    output.writeError(group.error()).writeString(groupId).writeString(group.state()).writeString(group.protocolType())
        .writeString(group.protocol());
    output.writeArray(group.members(), member -> output.writeString(member.memberId())
        .writeStringSince(4, member.instanceId()).writeString(member.clientId())
        .writeString("") // Host.
        .writeBytes(member.subscription()).writeBytes(member.assignment()));
    output.writeIntSince(3, MetadataHandler.UNKNOWN_OPERATIONS);
  }
}
