package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.core.session.ProducerWindow;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.ProducerState;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The last batches that a producer had stored in each log when it moved to this connection. kafka-clients may still
 * wait for their responses, however many batches follow them. Used on the connection's loop.
 */
final class EarlierBatches {
  /** Consecutive batches that arrived here, from {@code first} up to {@code nextSequence}. */
  private record Run(ProducerHeader first, int nextSequence, CompletableFuture<ProducerWindow> earlier) {}

  private final Caller caller;
  private final Map<Long, Run> runsByLogId = new HashMap<>();

  EarlierBatches(Caller caller) {
    this.caller = caller;
  }

  /** Call it for each batch that starts no epoch, before the batch is submitted. */
  void recordArrival(long logId, ProducerHeader header) {
    Run run = runsByLogId.get(logId);
    int nextSequence = (header.sequence() + header.recordCount()) & Integer.MAX_VALUE;
    if (run == null || !AcknowledgedBatches.hasSameEpoch(run.first(), header)
        || !ProducerTable.isAtOrAfter(run.nextSequence(), header.sequence())) {
      runsByLogId.put(logId, new Run(header, nextSequence,
          caller.describeProducer(logId, header.producerId()).thenApply(ProducerState::window)));
    } else if (header.sequence() == run.nextSequence()) {
      runsByLogId.put(logId, new Run(run.first(), nextSequence, run.earlier()));
    }
  }

  /** Returns the base offsets of the earlier batches of {@code epoch}, or nothing if some may be unknown. */
  Optional<List<Long>> findBaseOffsets(long logId, long producerId, int epoch) {
    Run run = runsByLogId.get(logId);
    if (run == null || run.first().producerId() != producerId || run.first().epoch() != epoch) {
      return Optional.empty();
    }
    ProducerWindow earlier = run.earlier().getNow(ProducerWindow.EMPTY);
    return earlier.epoch() == epoch && !earlier.baseOffsets().isEmpty()
        && ProducerTable.isAtOrAfter(earlier.nextSequence(), run.first().sequence())
            ? Optional.of(earlier.baseOffsets())
            : Optional.empty();
  }
}
