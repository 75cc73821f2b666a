package io.tidemark.kafka.data;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The latest consecutive batches of each log that one connection has acknowledged. A client whose request timed out
 * may keep the connection and discard the response. A new epoch therefore follows these batches only if the connection
 * has also refused a later batch, and the epoch's first timestamp is not below that batch's.
 */
final class AcknowledgedBatches {
  private record Run(ProducerHeader first, int nextSequence, long endOffset) {}

  private final Map<Long, Run> runsByLogId = new HashMap<>();
  private final Map<Long, ProducerHeader> refusedHeadersByLogId = new HashMap<>();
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
        : followsRefusal(logId, run, header)
            && (run.first().sequence() == 0 || header.firstTimestamp() > run.first().firstTimestamp());
    return follows ? run.endOffset() : 0;
  }

  /** A refusal may precede the acknowledgement of an earlier batch. */
  void addRefusal(long logId, ProducerHeader header) {
    Run run = runsByLogId.get(logId);
    if (run == null || hasSameEpoch(run.first(), header)) {
      refusedHeadersByLogId.put(logId, header);
    }
  }

  void addBatch(long logId, ProducerHeader header, long baseOffset) {
    Run run = runsByLogId.get(logId);
    boolean extendsRun = run != null && hasSameEpoch(run.first(), header) && run.nextSequence() == header.sequence();
    runsByLogId.put(logId, new Run(extendsRun ? Objects.requireNonNull(run).first() : header,
        (header.sequence() + header.recordCount()) & Integer.MAX_VALUE, baseOffset + header.recordCount()));
  }

  private boolean followsRefusal(long logId, Run run, ProducerHeader header) {
    ProducerHeader refused = refusedHeadersByLogId.get(logId);
    return refused != null && hasSameEpoch(run.first(), refused) && refused.sequence() >= run.nextSequence()
        && header.firstTimestamp() >= refused.firstTimestamp();
  }

  private static boolean hasSameEpoch(ProducerHeader header, ProducerHeader other) {
    return header.producerId() == other.producerId() && header.epoch() == other.epoch();
  }
}
