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
import java.util.List;
import java.util.Map;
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

  private record Topic(String name, KafkaError error, List<Integer> replicaIds, int leaderId) {}

  public CompletableFuture<Reply> handleMetadata(Request request) {
    List<String> names = request.readNullableArray(request::readString);
    CompletableFuture<List<Topic>> topics = names == null || names.isEmpty() && request.getVersion() == 0
        ? describeAllTopics()
        : Futures.mapAll(names.stream().distinct().toList(),
            name -> caller.resolveTopic(name).thenCompose(response -> describeTopic(name, response)));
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
      return CompletableFuture.completedFuture(new Topic(name, error, List.of(), -1));
    }
    return cluster.findLeader(location).thenApply(leader -> new Topic(name, KafkaError.NONE,
        location.replicas().stream().map(NodeInfo::nodeId).toList(), leader.map(NodeInfo::nodeId).orElse(-1)));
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
    // A quorum has no in-sync set, so every replica counts that is not down.
    Map<Boolean, List<Integer>> idsByDown = topic.replicaIds().stream()
        .collect(Collectors.groupingBy(id -> id != topic.leaderId() && cluster.getBrokers().isDown(id)));
    output.writeError(topic.error()).writeString(topic.name());
    if (output.hasVersion(1)) {
      output.writeByte(0); // Not internal.
    }
    output.writeArray(topic.error() == KafkaError.NONE ? List.of(0) : List.<Integer>of(), index -> {
      output.writeError(topic.leaderId() < 0 ? KafkaError.LEADER_NOT_AVAILABLE : KafkaError.NONE).writeInt(index)
          .writeInt(topic.leaderId())
          .writeIntSince(7, -1) // Leader epoch.
          .writeArray(topic.replicaIds(), output::writeInt)
          .writeArray(idsByDown.getOrDefault(false, List.of()), output::writeInt); // In sync.
      if (output.hasVersion(5)) {
        output.writeArray(idsByDown.getOrDefault(true, List.of()), output::writeInt); // Offline.
      }
    });
    output.writeIntSince(8, UNKNOWN_OPERATIONS);
  }
}
