package io.tidemark.kafka;

import io.tidemark.kafka.access.Refusals;
import io.tidemark.kafka.wire.ApiKey;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.server.metrics.KafkaRefusal;
import java.util.List;

/**
 * Refuses the requests of a client that is configured for the message sets of Kafka before 0.11. It gets an error code,
 * since it would take a closed connection for a network failure.
 */
final class MessageSetRequests {
  private MessageSetRequests() {}

  static Reply refuseRequest(Request request, Refusals refusals) {
    String reason = "version " + request.getVersion() + " predates record batches; configure the client for Kafka 0.11 "
        + "or later, in Sarama with Config.Version";
    boolean isProduce = request.getKey() == ApiKey.PRODUCE;
    List<Partition<Integer>> partitions = isProduce ? readProduce(request) : readFetchOrListOffsets(request);
    if (partitions.isEmpty()) {
      throw new MalformedDataException(request.getKey() + " " + reason);
    }
    partitions.forEach(partition -> refusals.recordRefusal(isProduce ? KafkaRefusal.PRODUCE : KafkaRefusal.FETCH,
        request, partition.topic(), reason));
    KafkaError error = KafkaError.UNSUPPORTED_VERSION;
    return switch (request.getKey()) {
      case PRODUCE -> output -> output
          .writePartitions(partitions, _ -> output.writeError(error).writeLong(-1).writeLongSince(2, -1))
          .writeThrottleTime(1);
      case FETCH -> output -> output.writeThrottleTime(1).writePartitions(partitions,
          _ -> output.writeError(error).writeLong(-1).writeRecords(List.of()));
      default -> output -> output.writePartitions(partitions, _ -> output.writeError(error).writeInt(0));
    };
  }

  /** Returns the partitions that can carry an error: none with acks=0, which has no response. */
  private static List<Partition<Integer>> readProduce(Request request) {
    if (request.readShort() == 0) {
      return List.of();
    }
    request.skipBytes(Integer.BYTES); // Timeout.
    return request.readPartitions(() -> request.readSlice().readableBytes());
  }

  private static List<Partition<Integer>> readFetchOrListOffsets(Request request) {
    request.skipBytes(Integer.BYTES); // Replica id.
    if (request.getKey() == ApiKey.FETCH) {
      request.skipBytes(2 * Integer.BYTES); // Maximum wait and minimum size.
      request.skipSince(3, Integer.BYTES); // Maximum size.
    }
    return request.readPartitions(() -> {
      request.skipBytes(Long.BYTES); // Offset or timestamp.
      return request.readInt();
    });
  }
}
