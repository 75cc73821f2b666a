package io.tidemark.kafka.topic;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Isolation;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers Metadata. Topics are never created by being named. */
public record MetadataHandler(Cluster cluster, Caller caller) {
  /** Means that the authorized operations were not computed. */
  public static final int UNKNOWN_OPERATIONS = Integer.MIN_VALUE;
  /** Lets the response leave first. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private record Topic(String name, KafkaError error, List<Integer> replicaIds, int leaderId, Set<Integer> inSyncIds) {
    /** Clients expect a leader to be among the replicas, and in sync. */
    Topic withLeader(int brokerId) {
      return new Topic(name, error, Stream.concat(replicaIds.stream(), Stream.of(brokerId)).distinct().toList(),
          brokerId,
          Stream.concat(inSyncIds.stream(), Stream.of(brokerId)).collect(Collectors.toSet()));
    }

    boolean isLagging(int nodeId) {
      return replicaIds.contains(nodeId) && !inSyncIds.contains(nodeId);
    }
  }

  public CompletableFuture<Reply> handleMetadata(Request request) {
    List<String> names = request.readNullableArray(request::readString);
    CompletableFuture<List<Topic>> topics = names == null || names.isEmpty() && request.getVersion() == 0
        ? describeAllTopics()
        : Futures.mapAll(names.stream().distinct().toList(),
            name -> caller.resolveTopic(name).thenCompose(response -> describeTopic(name, response)))
            .thenApply(found -> caller.hasSingleBroker() ? assignSingleBroker(found) : found);
    return topics.thenCompose(found -> cluster.checkIsolation(found.stream().anyMatch(topic -> topic.leaderId() >= 0))
        .thenApply(isolation -> {
          List<NodeInfo> brokers = isolation.map(this::redirectClient)
              .orElseGet(() -> cluster.getBrokers().listBrokers(listKeptIds(found, names != null && !names.isEmpty())));
          return output -> writeMetadata(output, brokers, found);
        }));
  }

  /**
   * Returns the nodes to list even if they are down. kafkajs stops fetching for five minutes once its preferred replica
   * is missing from the brokers, so a client that names its topics gets all their replicas.
   */
  private static Set<Integer> listKeptIds(List<Topic> topics, boolean areNamed) {
    return topics.stream().flatMap(topic -> areNamed ? topic.replicaIds().stream() : Stream.of(topic.leaderId()))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the brokers that may know more than this node. Clients keep asking a connected broker while it is listed,
   * and librdkafka before 2.10 while it is connected. kcat exits if all brokers disconnect, so the connection closes
   * only if another node may be running.
   */
  private List<NodeInfo> redirectClient(Isolation.Probe probe) {
    List<NodeInfo> others = cluster.listBrokersBeyond(probe);
    if (others.isEmpty()) {
      return cluster.listBrokers();
    }
    if (probe.hasSilentReplica()) {
      caller.getChannel().schedule(CLOSE_DELAY_NANOS, caller.getChannel()::close);
    }
    return others;
  }

  private CompletableFuture<List<Topic>> describeAllTopics() {
    return caller.listLogs().thenCompose(response -> {
      if (response instanceof Response.LogList(List<Response.LogLocation> logs, _)) {
        return Futures.mapAll(logs, location -> describeTopic(location.name(), location));
      }
      // The response has no error field, and an empty list would be a wrong answer.
      caller.getChannel().close();
      return CompletableFuture.completedFuture(List.of());
    });
  }

  private CompletableFuture<Topic> describeTopic(String name, Response resolved) {
    if (!(resolved instanceof Response.LogLocation location)) {
      KafkaError error = KafkaError.fromResponse(resolved, KafkaError.LEADER_NOT_AVAILABLE, KafkaError.INVALID_TOPIC);
      return CompletableFuture.completedFuture(new Topic(name, error, List.of(), -1, Set.of()));
    }
    List<Integer> replicaIds = location.replicas().stream().map(NodeInfo::nodeId).toList();
    Topic leaderless = new Topic(name, KafkaError.NONE, replicaIds, -1, Set.of());
    return cluster.findLeader(location).thenCompose(leader -> leader.map(NodeInfo::nodeId)
        .map(leaderId -> cluster.findInSyncIds(location, leaderId)
            .thenApply(inSyncIds -> new Topic(name, KafkaError.NONE, replicaIds, leaderId, inSyncIds)))
        .orElseGet(
            () -> CompletableFuture.completedFuture(leaderless)));
  }

  /**
   * Replaces all leaders by one of them; see {@link Caller#hasSingleBroker}. A lagging replica may fail fetches, and a
   * missing one costs a hop, so the broker with the fewest of those is chosen.
   */
  private static List<Topic> assignSingleBroker(List<Topic> topics) {
    int brokerId = topics.stream().map(Topic::leaderId).filter(id -> id >= 0).distinct()
        .min(Comparator.<Integer>comparingLong(id -> topics.stream().filter(topic -> topic.isLagging(id)).count())
            .thenComparingLong(id -> topics.stream().filter(topic -> !topic.replicaIds().contains(id)).count())
            .thenComparing(Comparator.naturalOrder()))
        .orElse(-1);
    return topics.stream().map(topic -> topic.leaderId() < 0 ? topic : topic.withLeader(brokerId)).toList();
  }

  private void writeMetadata(ResponseWriter output, List<NodeInfo> brokers, List<Topic> topics) {
    output.writeThrottleTime(3).writeArray(brokers, node -> {
      Address address = node.kafkaAddress().orElseThrow();
      output.writeInt(node.nodeId()).writeString(address.host()).writeInt(address.port()).writeStringSince(1,
          node.rack());
    });
    output.writeStringSince(2, cluster.getConfig().clusterId());
    output.writeIntSince(1, cluster.getConfig().nodeId()); // The controller: any node creates topics.
    output.writeArray(topics, topic -> writeTopic(output, topic)).writeIntSince(8, UNKNOWN_OPERATIONS);
  }

  private void writeTopic(ResponseWriter output, Topic topic) {
    List<Integer> offlineIds =
        topic.replicaIds().stream().filter(id -> id != topic.leaderId() && cluster.getBrokers().isDown(id)).toList();
    List<Integer> inSyncIds =
        topic.replicaIds().stream().filter(id -> topic.inSyncIds().contains(id) && !offlineIds.contains(id)).toList();
    output.writeError(topic.error()).writeString(topic.name());
    if (output.hasVersion(1)) {
      output.writeByte(0); // Not internal.
    }
    output.writeArray(topic.error() == KafkaError.NONE ? List.of(0) : List.<Integer>of(), index -> {
      output.writeError(topic.leaderId() < 0 ? KafkaError.LEADER_NOT_AVAILABLE : KafkaError.NONE).writeInt(index)
          .writeInt(topic.leaderId())
          .writeIntSince(7, -1) // Leader epoch.
          .writeArray(topic.replicaIds(), output::writeInt)
          .writeArray(inSyncIds, output::writeInt); // In sync.
      if (output.hasVersion(5)) {
        output.writeArray(offlineIds, output::writeInt); // Offline.
      }
    });
    output.writeIntSince(8, UNKNOWN_OPERATIONS);
  }
}
