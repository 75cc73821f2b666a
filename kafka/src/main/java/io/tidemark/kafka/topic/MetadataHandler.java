package io.tidemark.kafka.topic;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers Metadata. Topics are never created by being named. */
public record MetadataHandler(Cluster cluster, Caller caller) {
  /** Means that the authorized operations were not computed. */
  public static final int UNKNOWN_OPERATIONS = Integer.MIN_VALUE;

  private record Topic(String name, KafkaError error, List<Integer> replicaIds, int leaderId) {}

  public CompletableFuture<Reply> handleMetadata(Request request) {
    List<String> names = request.readNullableArray(request::readString);
    CompletableFuture<List<Topic>> topics = names == null || names.isEmpty() && request.getVersion() == 0
        ? describeAllTopics()
        : Futures.mapAll(names.stream().distinct().toList(),
            name -> caller.resolveTopic(name).thenCompose(response -> describeTopic(name, response)));
    return topics.thenApply(found -> output -> writeMetadata(output, found));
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

  private void writeMetadata(ResponseWriter output, List<Topic> topics) {
    output.writeThrottleTime(3).writeArray(cluster.listBrokers(), node -> {
      Address address = node.kafkaAddress().orElseThrow();
      output.writeInt(node.nodeId()).writeString(address.host()).writeInt(address.port()).writeStringSince(1,
          node.rack());
    });
    output.writeStringSince(2, cluster.getConfig().clusterId());
    output.writeIntSince(1, cluster.getConfig().nodeId()); // The controller: any node creates topics.
    output.writeArray(topics, topic -> writeTopic(output, topic)).writeIntSince(8, UNKNOWN_OPERATIONS);
  }

  private static void writeTopic(ResponseWriter output, Topic topic) {
    output.writeError(topic.error()).writeString(topic.name());
    if (output.hasVersion(1)) {
      output.writeByte(0); // Not internal.
    }
    output.writeArray(topic.error() == KafkaError.NONE ? List.of(0) : List.<Integer>of(), index -> output
        .writeError(topic.leaderId() < 0 ? KafkaError.LEADER_NOT_AVAILABLE : KafkaError.NONE).writeInt(index)
        .writeInt(topic.leaderId())
        .writeIntSince(7, -1) // Leader epoch.
        .writeArray(topic.replicaIds(), output::writeInt)
        .writeArray(topic.replicaIds(), output::writeInt) // In sync: a quorum has no such set.
        .writeIntSince(5, 0)); // Offline replicas.
    output.writeIntSince(8, UNKNOWN_OPERATIONS);
  }
}
