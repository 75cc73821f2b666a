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
import io.tidemark.protocol.message.Response;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers ListOffsets from the local replica, after the barrier that every native query passes. */
public final class ListOffsetsHandler {
  private static final long LATEST = -1;
  private static final long EARLIEST = -2;
  /** What each of the two scans for a timestamp may read. The partitions of a request share it. */
  private static final long MAX_SCAN_BYTES = 128 << 20;
  private static final long MIN_PARTITION_SCAN_BYTES = 1 << 20;

  private record Result(KafkaError error, long timestamp, long offset) {}

  private final Caller caller;
  private final Refusals refusals;
  /** Scans run one at a time, which bounds their memory. */
  private CompletableFuture<?> lastScan = CompletableFuture.completedFuture(true);

  public ListOffsetsHandler(Caller caller, Refusals refusals) {
    this.caller = caller;
    this.refusals = refusals;
  }

  public CompletableFuture<Reply> handleListOffsets(Request request) {
    request.skipBytes(Integer.BYTES); // Replica id.
    request.skipSince(2, Byte.BYTES); // Isolation level.
    List<Partition<Long>> timestamps = request.readPartitions(() -> {
      request.skipSince(4, Integer.BYTES); // Leader epoch.
      return request.readLong();
    });
    long scanBytes = Math.max(MIN_PARTITION_SCAN_BYTES, MAX_SCAN_BYTES / Math.max(1, timestamps.size()));
    return Futures.mapPartitions(timestamps, partition -> findOffset(request, partition, scanBytes))
        .thenApply(results -> output -> output.writeThrottleTime(2).writePartitions(results, result -> output
            .writeError(result.error()).writeLong(result.timestamp()).writeLong(result.offset()).writeIntSince(4, -1)));
  }

  private CompletableFuture<Result> findOffset(Request request, Partition<Long> partition, long scanBytes) {
    long timestamp = partition.value();
    if (timestamp < EARLIEST) {
      return CompletableFuture.completedFuture(new Result(KafkaError.UNSUPPORTED_VERSION, -1, -1));
    }
    Query query = timestamp < 0 ? new Query.GetOffsets() : new Query.FindOffset(timestamp);
    return caller.resolvePartition(partition).thenCompose(resolved -> {
      if (!(resolved instanceof Response.LogLocation log)) {
        return CompletableFuture.completedFuture(translateFailure(request, partition.topic(), (Failure) resolved));
      }
      return caller.getChannel().submitRequest(new LogRequest.Inspect(log.logId(), query))
          .thenCompose(response -> switch (response) {
            case Response.Offsets offsets -> CompletableFuture.completedFuture(
                new Result(KafkaError.NONE, -1, timestamp == LATEST ? offsets.endOffset() : offsets.floorOffset()));
            case Response.OffsetFound appended -> searchRecords(log.logId(), timestamp, appended.offset(), scanBytes)
                .thenApply(result -> translateScan(request, partition, result));
            default ->
                CompletableFuture.completedFuture(translateFailure(request, partition.topic(), (Failure) response));
          });
    });
  }

  /**
   * A log's index holds append times, not the timestamps of records. So the search begins at the floor, and in a large
   * log goes on at {@code appendedOffset}, before which only a record from a clock that was ahead can match.
   */
  private synchronized CompletableFuture<TimestampScan.Result> searchRecords(long logId, long timestamp,
      long appendedOffset, long scanBytes) {
    CompletableFuture<TimestampScan.Result> scan = lastScan
        .thenCompose(_ -> scanLog(logId, LogRequest.FROM_FLOOR, timestamp, scanBytes))
        .thenCompose(result -> result instanceof TimestampScan.Unfinished(long nextOffset)
            ? scanLog(logId, Math.max(nextOffset, appendedOffset), timestamp, scanBytes)
            : CompletableFuture.completedFuture(result));
    lastScan = scan;
    return scan;
  }

  /** Any right on a log allows a lookup, so the scan has the node's rights. */
  private CompletableFuture<TimestampScan.Result> scanLog(long logId, long fromOffset, long timestamp, long scanBytes) {
    return TimestampScan.scanLog(caller.openNodeChannel(), logId, fromOffset, timestamp, scanBytes);
  }

  private Result translateScan(Request request, Partition<Long> partition, TimestampScan.Result result) {
    return switch (result) {
      case TimestampScan.Found found -> new Result(KafkaError.NONE, found.timestamp(), found.offset());
      case TimestampScan.NotFound _ -> new Result(KafkaError.NONE, -1, -1);
      // A reader that starts here gets older records first, and skips none.
      case TimestampScan.Unfinished(long nextOffset) -> new Result(KafkaError.NONE, partition.value(), nextOffset);
      case TimestampScan.Failed(Failure failure) -> translateFailure(request, partition.topic(), failure);
    };
  }

  private Result translateFailure(Request request, String topic, Failure failure) {
    caller.checkLocation(topic, failure);
    if (failure.code() == ErrorCode.BELOW_FLOOR) {
      refusals.recordRefusal(KafkaRefusal.FETCH, request, topic, failure.message());
    }
    return new Result(KafkaError.fromResponse(failure, KafkaError.NOT_LEADER_OR_FOLLOWER, KafkaError.POLICY_VIOLATION),
        -1, -1);
  }
}
