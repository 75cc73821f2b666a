package io.tidemark.kafka.topic;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers ListOffsets from the local replica, after the barrier that every native query passes. */
public final class ListOffsetsHandler {
  private static final long LATEST = -1;
  private static final long EARLIEST = -2;

  private record Result(KafkaError error, long timestamp, long offset) {}

  private final Caller caller;
  private final Refusals refusals;
  private final boolean isJavaClient;

  public ListOffsetsHandler(Caller caller, Refusals refusals, boolean isJavaClient) {
    this.caller = caller;
    this.refusals = refusals;
    this.isJavaClient = isJavaClient;
  }

  public CompletableFuture<Reply> handleListOffsets(Request request) {
    request.skipBytes(Integer.BYTES); // Replica id.
    request.skipSince(2, Byte.BYTES); // Isolation level.
    List<Partition<Long>> timestamps = request.readPartitions(() -> {
      request.skipSince(4, Integer.BYTES); // Leader epoch.
      return request.readLong();
    });
    return Futures.mapPartitions(timestamps, partition -> findOffset(request, partition))
        .thenApply(results -> output -> output.writeThrottleTime(2).writePartitions(results, result -> output
            .writeError(result.error()).writeLong(result.timestamp()).writeLong(result.offset()).writeIntSince(4, -1)));
  }

  private CompletableFuture<Result> findOffset(Request request, Partition<Long> partition) {
    long timestamp = partition.value();
    if (timestamp < EARLIEST) {
      return CompletableFuture.completedFuture(new Result(KafkaError.UNSUPPORTED_VERSION, -1, -1));
    }
    Query query = timestamp < 0 ? new Query.GetOffsets() : new Query.FindTimestamp(timestamp);
    return caller
        .callLog(partition, log -> caller.getChannel().submitRequest(new LogRequest.Inspect(log.logId(), query)))
        .thenApply(response -> switch (response) {
          case Response.Offsets offsets ->
              new Result(KafkaError.NONE, -1, timestamp == LATEST ? offsets.endOffset() : offsets.floorOffset());
          case ReadResponse.TimestampFound found -> new Result(KafkaError.NONE, found.timestamp(), found.offset());
          default -> translateFailure(request, partition.topic(), (Failure) response);
        });
  }

  private Result translateFailure(Request request, String topic, Failure failure) {
    if (failure.code() == ErrorCode.BELOW_FLOOR) {
      refusals.recordRefusal(KafkaRefusal.FETCH, request, topic, failure.message());
      // The consumer of kafka-clients retries every other error until its timeout.
      if (isJavaClient && !request.hasAdminClientId()) {
        return new Result(KafkaError.TOPIC_AUTHORIZATION_FAILED, -1, -1);
      }
    }
    return new Result(KafkaError.fromResponse(failure, KafkaError.NOT_LEADER_OR_FOLLOWER, KafkaError.POLICY_VIOLATION),
        -1, -1);
  }
}
