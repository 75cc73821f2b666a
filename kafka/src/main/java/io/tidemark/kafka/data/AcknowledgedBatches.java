package io.tidemark.kafka.data;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The latest consecutive batches of each log that one connection has acknowledged. A client reads a connection's
 * responses in order and closes it when it gives up on one, so it does not send the records of these batches again.
 */
final class AcknowledgedBatches {
  private record Run(ProducerHeader first, int nextSequence, long endOffset) {}

  private final Map<Long, Run> runsByLogId = new HashMap<>();
  /** kafkajs never uses the sequence 2^31 - 1, and only it may continue at 0 in its place. */
  private boolean hasUsedLastSequence;

  /** Returns {@link LogRequest.Produce#acknowledgedEndOffset}. Call it for each batch, in the order of arrival. */
  long findPrecedingEndOffset(long logId, ProducerHeader header) {
    hasUsedLastSequence |= header.sequence() == Integer.MAX_VALUE;
    Run run = runsByLogId.get(logId);
    if (run == null || run.first().producerId() != header.producerId()) {
      return 0;
    }
    // A batch before the run went to another connection, and may still be unanswered.
    boolean follows = header.epoch() == run.first().epoch()
        ? !hasUsedLastSequence
        : run.first().sequence() == 0 || header.firstTimestamp() > run.first().firstTimestamp();
    return follows ? run.endOffset() : 0;
  }

  void addBatch(long logId, ProducerHeader header, long baseOffset) {
    Run run = runsByLogId.get(logId);
    boolean extendsRun = run != null && run.first().producerId() == header.producerId()
        && run.first().epoch() == header.epoch() && run.nextSequence() == header.sequence();
    runsByLogId.put(logId, new Run(extendsRun ? Objects.requireNonNull(run).first() : header,
        (header.sequence() + header.recordCount()) & Integer.MAX_VALUE, baseOffset + header.recordCount()));
  }
}
