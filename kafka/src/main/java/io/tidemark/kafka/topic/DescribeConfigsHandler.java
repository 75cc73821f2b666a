package io.tidemark.kafka.topic;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Shows a log's settings as a topic's configuration, with its floor and the snapshot that covers the floor. */
public record DescribeConfigsHandler(Caller caller) {
  private static final int TOPIC_RESOURCE = 2;
  /** kafka-topics prints only entries from this source. */
  private static final int DYNAMIC_TOPIC_SOURCE = 1;
  private static final int STRING_TYPE = 2;
  private static final String PARTITION_KEY_PREFIX = "tidemark.partition.";
  private static final long PARTITION_TIMEOUT_SECONDS = 2;

  private record Resource(int type, String name, List<String> keys) {}

  private record Result(Resource resource, Response outcome, Map<String, String> entries) {}

  /** Returns the text under which a Kafka client sees a snapshot. */
  public static String describeSnapshot(SnapshotInfo snapshot) {
    return "id:" + snapshot.snapshotId() + " offset:" + snapshot.offset() + " kind:" + snapshot.kind();
  }

  public CompletableFuture<Reply> handleDescribeConfigs(Request request) {
    List<Resource> resources = request
        .readArray(
            () -> new Resource(request.readByte(), request.readString(), request.readArray(request::readString)));
    return Futures.mapAll(resources, this::describeResource).thenApply(
        results -> output -> output.writeThrottleTime(0).writeArray(results, result -> writeResult(output, result)));
  }

  private CompletableFuture<Result> describeResource(Resource resource) {
    Map<String, String> entries = new LinkedHashMap<>();
    if (resource.type() != TOPIC_RESOURCE) {
      return CompletableFuture.completedFuture(new Result(resource, Response.DONE, entries));
    }
    return caller.callLog(new Partition<>(resource.name(), 0, resource), log -> Futures.chainResponse(
        caller.queryLog(log, new Query.GetSettings()), Response.Settings.class, settings -> {
          entries.putAll(TopicConfigs.describeSettings(settings.settings(),
              log.replicas().size() - log.readReplicaIds().size()));
          return log.partitionCount() > 1 ? describePartitions(resource, log.partitionCount(), entries)
              : caller.queryLog(log, new Query.FindStart("")).thenApply(start -> addStart("tidemark.", start, entries));
        })).thenApply(response -> {
          if (!resource.keys().isEmpty()) {
            entries.keySet().retainAll(resource.keys());
          }
          return new Result(resource, response, entries);
        });
  }

  /** Clients describe topics when they start, so a partition that does not answer in time is omitted. */
  private CompletableFuture<Response> describePartitions(Resource resource, int partitionCount,
      Map<String, String> entries) {
    boolean isRequested =
        resource.keys().isEmpty() || resource.keys().stream().anyMatch(key -> key.startsWith(PARTITION_KEY_PREFIX));
    List<Integer> indexes = IntStream.range(0, isRequested ? partitionCount : 0).boxed().toList();
    return Futures.mapAll(indexes,
        index -> caller.callLog(new Partition<>(resource.name(), index, resource),
            log -> caller.queryLog(log, new Query.FindStart("")))
            .completeOnTimeout(Response.DONE, PARTITION_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .thenApply(starts -> {
          indexes.forEach(index -> addStart(PARTITION_KEY_PREFIX + index + ".", starts.get(index), entries));
          return Response.DONE;
        });
  }

  private static Response addStart(String keyPrefix, Response response, Map<String, String> entries) {
    if (response instanceof ConsumerResponse.StartPoint start) {
      entries.put(keyPrefix + "floor.offset", Long.toString(start.floorOffset()));
      start.snapshot().ifPresent(snapshot -> entries.put(keyPrefix + "snapshot", describeSnapshot(snapshot)));
    }
    return response;
  }

  private static void writeResult(ResponseWriter output, Result result) {
    output.writeError(KafkaError.fromResponse(result.outcome(), KafkaError.REQUEST_TIMED_OUT, KafkaError.INVALID_TOPIC))
        .writeString(KafkaError.getMessage(result.outcome())).writeByte(result.resource().type())
        .writeString(result.resource().name());
    output.writeArray(result.entries().entrySet(), entry -> {
      output.writeString(entry.getKey()).writeString(entry.getValue())
          .writeByte(1) // Read-only.
          .writeByte(output.hasVersion(1) ? DYNAMIC_TOPIC_SOURCE : 0) // In version 0: not the default.
          .writeByte(0) // Not sensitive.
          .writeIntSince(1, 0); // Synonyms.
      if (output.hasVersion(3)) {
        output.writeByte(STRING_TYPE).writeString(null); // No documentation.
      }
    });
  }
}
