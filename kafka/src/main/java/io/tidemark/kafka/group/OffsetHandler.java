package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.topic.DescribeConfigsHandler;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads and moves the checkpoints of a group's consumers. */
public record OffsetHandler(GroupCoordinator coordinator, Caller caller, Refusals refusals,
    ObservedEpochs observedEpochs) {
  private record Committed(KafkaError error, long offset, String metadata) {}

  public CompletableFuture<Reply> handleOffsetCommit(Request request) {
    MemberKey key = MemberKey.parse(request, 7);
    if (request.getVersion() <= 4) {
      request.skipBytes(Long.BYTES); // Retention time: a checkpoint never expires.
    }
    List<Partition<Long>> offsets = request.readPartitions(() -> {
      long offset = request.readLong();
      request.skipSince(6, Integer.BYTES); // Leader epoch.
      request.readNullableString(); // Metadata: OffsetFetch uses that field for the snapshot.
      return offset;
    });
    return Futures
        .mapPartitions(offsets, offset -> coordinator.commitOffset(caller, request, key, offset, observedEpochs))
        .thenApply(errors -> output -> output.writeThrottleTime(3).writePartitions(errors, output::writeError));
  }

  /** Never answers -1 without an error, on which a client would choose its own offset. Any node serves it. */
  public CompletableFuture<Reply> handleOffsetFetch(Request request) {
    String groupId = request.readString();
    List<Partition<String>> partitions = request.readNullablePartitions(() -> groupId);
    if (GroupCoordinator.validateGroupId(groupId) != null) {
      return CompletableFuture.completedFuture(createReply(List.of(), KafkaError.INVALID_GROUP_ID));
    }
    if (partitions == null) {
      return ConsumerScan.findRegistrations(caller, groupId).thenApply(found -> createReply(
          found.orElse(List.of()).stream().map(it -> it.withValue(observeStart(it.topic(), groupId, it.value())))
              .toList(),
          found.isPresent() ? KafkaError.NONE : KafkaError.COORDINATOR_LOAD_IN_PROGRESS));
    }
    return Futures.mapPartitions(partitions, partition -> findCommitted(request, partition)).thenApply(
        results -> createReply(results, results.stream().map(result -> result.value().error())
            .filter(error -> error != KafkaError.NONE && error != KafkaError.UNKNOWN_TOPIC_OR_PARTITION).findFirst()
            .orElse(KafkaError.NONE)));
  }

  private CompletableFuture<Committed> findCommitted(Request request, Partition<String> partition) {
    String groupId = partition.value();
    return caller.callLog(partition, log -> caller.queryLog(log, new Query.FindStart(groupId))).thenApply(response -> {
      if (!(response instanceof Response.StartPoint start)) {
        return new Committed(KafkaError.fromGroupResponse(response), -1, "");
      }
      if (start.consumer().isPresent() || start.floorOffset() == 0) {
        return observeStart(partition.topic(), groupId, start);
      }
      refusals.recordRefusal(KafkaRefusal.OFFSET_FETCH, request, groupId,
          ConsumerLease.createUnregisteredFailure(partition.topic(), groupId, start).message());
      return new Committed(KafkaError.POLICY_VIOLATION, -1, "");
    });
  }

  private Committed observeStart(String logName, String groupId, Response.StartPoint start) {
    observedEpochs.recordEpoch(logName, groupId, ConsumerLease.getEpoch(start));
    return new Committed(KafkaError.NONE, start.consumer().map(ConsumerInfo::checkpointOffset).orElse(0L),
        start.snapshot().map(snapshot -> "snapshot " + DescribeConfigsHandler.describeSnapshot(snapshot)).orElse(""));
  }

  private static Reply createReply(List<Partition<Committed>> results, KafkaError error) {
    return output -> {
      output.writeThrottleTime(3).writePartitions(results, result -> output.writeLong(result.offset())
          .writeIntSince(5, -1).writeString(result.metadata()).writeError(result.error()));
      if (output.hasVersion(2)) {
        output.writeError(error);
      }
    };
  }
}
