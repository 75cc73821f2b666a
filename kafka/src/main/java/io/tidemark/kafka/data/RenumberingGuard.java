package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.session.ProducerWindow;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Partition;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the producer of Kafka Streams from repeating a stored batch in a new epoch, which the log accepts whatever it
 * repeats. kafka-clients renumbers its unanswered batches of a partition only after a permanent error in that
 * partition, so it gets one only when none of them is stored. Used on the connection's loop.
 */
final class RenumberingGuard {
  private final Caller caller;
  private final SequencedMap<String, ProducerHeader> lastRefusedByPartition = new LinkedHashMap<>();

  RenumberingGuard(Caller caller) {
    this.caller = caller;
  }

  /** Completes with the error to send for a batch that has the permanent {@code error}. */
  CompletableFuture<KafkaError> selectError(Partition<?> partition, ProducerHeader header, KafkaError error) {
    if (lastRefusedByPartition.size() >= Partitions.MAX_COUNT) {
      lastRefusedByPartition.pollFirstEntry();
    }
    // The client retries a batch only once all earlier ones are complete, also those at a former leader.
    if (!header.equals(lastRefusedByPartition.putLast(partition.formatKey(), header))) {
      return CompletableFuture.completedFuture(KafkaError.NOT_ENOUGH_REPLICAS);
    }
    Response.LogLocation log = caller.findKnownLog(partition);
    if (log == null) {
      return CompletableFuture.completedFuture(error);
    }
    // Later batches are stored only if an earlier attempt of this one is. This error ends the producer.
    return caller.describeProducer(log.logId(), header.producerId())
        .thenApply(state -> containsBatch(state.window(), header) ? KafkaError.CLUSTER_AUTHORIZATION_FAILED : error);
  }

  private static boolean containsBatch(ProducerWindow window, ProducerHeader header) {
    return !window.baseOffsets().isEmpty() && window.epoch() == header.epoch()
        && !ProducerTable.isAtOrAfter(header.sequence(), window.nextSequence());
  }
}
