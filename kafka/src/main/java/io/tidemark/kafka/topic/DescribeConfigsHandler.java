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

/** Shows a log's settings as a topic's configuration, with its floor and the snapshot that covers the floor. */
public record DescribeConfigsHandler(Caller caller) {
  private static final int TOPIC_RESOURCE = 2;
  /** kafka-topics prints only entries from this source. */
  private static final int DYNAMIC_TOPIC_SOURCE = 1;
  private static final int STRING_TYPE = 2;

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
          entries.putAll(TopicConfigs.describeSettings(settings.settings()));
          return caller.queryLog(log, new Query.FindStart(""));
        })).thenApply(response -> {
          if (response instanceof ConsumerResponse.StartPoint start) {
            entries.put("tidemark.floor.offset", Long.toString(start.floorOffset()));
            start.snapshot().ifPresent(snapshot -> entries.put("tidemark.snapshot", describeSnapshot(snapshot)));
          }
          if (!resource.keys().isEmpty()) {
            entries.keySet().retainAll(resource.keys());
          }
          return new Result(resource, response, entries);
        });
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
