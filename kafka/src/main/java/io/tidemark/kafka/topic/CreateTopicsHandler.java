package io.tidemark.kafka.topic;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates logs. A topic's configuration entries are log settings, under their own names or Kafka's. */
public record CreateTopicsHandler(Cluster cluster, Caller caller) {
  private static final int SERVER_DEFAULT = -1;
  private static final int MAX_REPLICA_COUNT = 5;

  private record NewTopic(String name, int partitionCount, int replicaCount, boolean hasAssignment,
      Map<String, String> settings) {}

  private record Result(String name, KafkaError error, @Nullable String message) {}

  public CompletableFuture<Reply> handleCreateTopics(Request request) {
    List<NewTopic> topics = request.readArray(() -> readTopic(request));
    request.skipBytes(Integer.BYTES); // Timeout.
    boolean validateOnly = request.getVersion() >= 1 && request.readByte() != 0;
    // One at a time: each creation reserves space, and a request may hold thousands.
    CompletableFuture<List<Result>> results = CompletableFuture.completedFuture(new ArrayList<>());
    for (NewTopic topic : topics) {
      results = results.thenCompose(list -> createTopic(topic, validateOnly).thenApply(result -> {
        list.add(result);
        return list;
      }));
    }
    return results.thenApply(list -> output -> output.writeThrottleTime(2).writeArray(list,
        result -> output.writeString(result.name()).writeError(result.error()).writeStringSince(1, result.message())));
  }

  /** A new partition would move keys, and so reorder their records. */
  public static Reply refuseCreatePartitions(Request request) {
    List<Result> results = request.readArray(() -> {
      String name = request.readString();
      int partitionCount = request.readInt();
      request.readNullableArray(() -> request.readArray(request::readInt)); // Assignments.
      return new Result(name, KafkaError.INVALID_PARTITIONS, "the partition count of " + Names.quote(name)
          + " cannot change to " + partitionCount + "; create a topic with another name");
    });
    return output -> output.writeThrottleTime(0).writeArray(results,
        result -> output.writeString(result.name()).writeError(result.error()).writeString(result.message()));
  }

  private static NewTopic readTopic(Request request) {
    String name = request.readString();
    int partitionCount = request.readInt();
    int replicaCount = request.readShort();
    boolean hasAssignment = !request.readArray(() -> Map.entry(request.readInt(), request.readArray(request::readInt)))
        .isEmpty();
    Map<String, String> settings = new LinkedHashMap<>();
    request.readArray(() -> Map.entry(request.readString(), request.readString())).forEach(
        entry -> settings.put(entry.getKey(), entry.getValue()));
    return new NewTopic(name, partitionCount, replicaCount, hasAssignment, settings);
  }

  private CompletableFuture<Result> createTopic(NewTopic topic, boolean validateOnly) {
    Optional<Result> refusal = validateTopic(topic);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    CompletableFuture<Response> created = validateOnly
        ? caller.resolveTopic(topic.name()).thenApply(CreateTopicsHandler::predictCreation)
        : createLog(topic);
    return created.thenApply(response -> new Result(topic.name(),
        response instanceof Failure failure && failure.code() == ErrorCode.LOG_EXISTS
            ? KafkaError.TOPIC_ALREADY_EXISTS
            : KafkaError.fromResponse(response, KafkaError.REQUEST_TIMED_OUT, KafkaError.POLICY_VIOLATION),
        KafkaError.getMessage(response)));
  }

  /**
   * The catalog's index lets the controller refuse a late attempt. While it is read, the node also notices that the
   * client of a request that waited in a paused node has closed its connection, and the channel then refuses the rest.
   */
  private CompletableFuture<Response> createLog(NewTopic topic) {
    return caller.getChannel().submitRequest(NodeRequest.ListLogs.CATALOG_END)
        .thenCompose(response -> response instanceof Response.LogList end
            ? caller.getChannel()
                .submitRequest(new NodeRequest.CreateLog(topic.name(), TopicConfigs.convertToSettings(topic.settings()),
                    cluster.createToken(), caller.getActor(), end.nextLogId(), Optional.empty(),
                    topic.partitionCount() > 1 ? topic.partitionCount() : 0))
            : CompletableFuture.completedFuture(response));
  }

  private static Response predictCreation(Response resolved) {
    if (resolved instanceof Failure failure) {
      return failure.code() == ErrorCode.UNKNOWN_LOG ? Response.DONE : failure;
    }
    return Failure.of(ErrorCode.LOG_EXISTS, "the log exists");
  }

  private Optional<Result> validateTopic(NewTopic topic) {
    int replicaCount = Math.min(MAX_REPLICA_COUNT, cluster.getNodeCount());
    if (topic.hasAssignment() || topic.replicaCount() != SERVER_DEFAULT
        && (topic.replicaCount() < 1 || topic.replicaCount() > replicaCount)) {
      return Optional.of(new Result(topic.name(), KafkaError.INVALID_REPLICATION_FACTOR, "the cluster places "
          + replicaCount + " replicas of every log by itself; omit the replication factor and the assignment"));
    }
    KafkaError error = KafkaError.INVALID_PARTITIONS;
    try {
      Partitions.requireValidCount(topic.partitionCount() == SERVER_DEFAULT ? 1 : topic.partitionCount());
      error = KafkaError.INVALID_TOPIC;
      Names.requireValidLogName("log name", topic.name());
      error = KafkaError.INVALID_CONFIG;
      LogSettings.DEFAULTS.withChanges(TopicConfigs.convertToSettings(topic.settings()));
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(new Result(topic.name(), error, e.getMessage()));
    }
  }
}
