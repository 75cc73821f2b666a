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
import java.util.stream.IntStream;

/** Shows groups to Kafka's tools. Every consumer is a group, whichever protocol registered it. */
public record GroupListHandler(Cluster cluster, GroupCoordinator coordinator, Caller caller,
    ObservedEpochs observedEpochs) {
  private static final String UNKNOWN_GROUP_STATE = "Dead";

  /** Clients ask every node and merge the answers, so only the replicas of the metadata log do the work. */
  public CompletableFuture<Reply> handleListGroups() {
    CompletableFuture<Optional<Set<String>>> consumers = cluster.holdsMetadataReplica()
        ? ConsumerScan.listNames(caller).thenApply(found -> found.map(ConsumerScan.ConsumerNames::names))
        : CompletableFuture.completedFuture(Optional.of(Set.of()));
    return consumers.thenCombine(coordinator.listGroups(caller), (names, active) -> {
      Map<String, String> types = new TreeMap<>(active);
      names.orElse(Set.of()).forEach(name -> types.putIfAbsent(name, JoinRequest.CONSUMER_PROTOCOL));
      return output -> output.writeThrottleTime(1)
          .writeError(names.isPresent() ? KafkaError.NONE : KafkaError.COORDINATOR_LOAD_IN_PROGRESS)
          .writeArray(types.entrySet(),
              entry -> output.writeString(GroupIds.toGroupId(entry.getKey())).writeString(entry.getValue()));
    });
  }

  public CompletableFuture<Reply> handleDescribeGroups(Request request) {
    List<String> groupIds = request.readArray(request::readString).stream().distinct().toList();
    observedEpochs.markAsTool();
    return Futures.mapAll(groupIds, groupId -> coordinator.describeGroup(caller, GroupIds.toConsumerName(groupId)))
        .thenCompose(descriptions -> (descriptions.stream().anyMatch(GroupListHandler::isEmpty)
            ? ConsumerScan.listNames(caller)
            : CompletableFuture.completedFuture(Optional.<ConsumerScan.ConsumerNames>empty()))
            .thenApply(consumers -> IntStream.range(0, groupIds.size()).mapToObj(index -> Map.entry(groupIds.get(index),
                completeDescription(GroupIds.toConsumerName(groupIds.get(index)), descriptions.get(index), consumers)))
                .toList()))
        .thenApply(groups -> {
          groups.stream().filter(group -> !group.getValue().state().equals(UNKNOWN_GROUP_STATE))
              .forEach(group -> observedEpochs.recordDescription(GroupIds.toConsumerName(group.getKey())));
          return output -> output.writeThrottleTime(1).writeArray(groups,
              group -> writeGroup(output, group.getKey(), group.getValue()));
        });
  }

  private static boolean isEmpty(Group.Description description) {
    return description.error() == KafkaError.NONE && description.members().isEmpty();
  }

  /** A group without members exists only if it is a consumer of some log. */
  private static Group.Description completeDescription(String groupId, Group.Description description,
      Optional<ConsumerScan.ConsumerNames> consumers) {
    if (!isEmpty(description) || consumers.filter(found -> found.names().contains(groupId)).isPresent()) {
      return description;
    }
    return consumers.filter(ConsumerScan.ConsumerNames::isComplete).isPresent()
        ? Group.Description.withoutMembers(KafkaError.NONE, UNKNOWN_GROUP_STATE)
        : Group.Description.withoutMembers(KafkaError.COORDINATOR_LOAD_IN_PROGRESS, "");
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
