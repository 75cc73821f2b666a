package io.tidemark.kafka.data;

import io.tidemark.core.session.ProducerTable;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.ProducerHeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What one connection knows of its producer's earlier batches in each log: the latest consecutive ones that it has
 * acknowledged, and the earliest one that it has not.
 */
final class AcknowledgedBatches {
  private record Batch(ProducerHeader header, long baseOffset) {}

  private final Map<Long, List<Batch>> runsByLogId = new HashMap<>();
  /** The first batch of each run, which keeps only its last ones. */
  private final Map<Long, ProducerHeader> runStartsByLogId = new HashMap<>();
  /** An upper bound of the producer's timestamps before each run. The answer to a retry gives none. */
  private final Map<Long, Long> previousMaxTimestampsByLogId = new HashMap<>();
  private final Map<Long, ProducerHeader> earliestUnacknowledgedByLogId = new HashMap<>();
  /** kafkajs never uses the sequence 2^31 - 1, and only it may continue at 0 in its place. */
  private boolean hasUsedLastSequence;

  /**
   * Returns {@link LogRequest.Produce#acknowledgedEndOffset}, provided that the batch repeats no record of
   * {@link #listRepeatableOffsets}. Call it for each batch, in the order of arrival.
   */
  long findPrecedingEndOffset(long logId, ProducerHeader header) {
    hasUsedLastSequence |= header.sequence() == Integer.MAX_VALUE;
    // A client retries in order. A first attempt proves nothing: its predecessor may be at a former leader.
    ProducerHeader earliest = earliestUnacknowledgedByLogId.get(logId);
    if (earliest == null || !hasSameEpoch(earliest, header)
        || !ProducerTable.isAtOrAfter(header.sequence(), earliest.sequence())) {
      earliestUnacknowledgedByLogId.put(logId, header);
    } else if (header.sequence() == earliest.sequence() && header.sequence() != 0) {
      return LogRequest.Produce.NO_PENDING_PREDECESSOR;
    }
    List<Batch> run = runsByLogId.get(logId);
    if (run == null || run.getFirst().header().producerId() != header.producerId()) {
      return 0;
    }
    ProducerHeader first = run.getFirst().header();
    boolean follows = header.epoch() == first.epoch()
        ? !hasUsedLastSequence
        : excludesEarlierBatches(logId, run.getLast().header(), header);
    return follows ? run.getLast().baseOffset() + run.getLast().header().recordCount() : 0;
  }

  /**
   * Returns the base offsets of the acknowledged batches that may hold the first record of a new epoch. librdkafka
   * sends such a record again if it has discarded the response after a timeout, and it may keep the connection.
   */
  List<Long> listRepeatableOffsets(long logId, ProducerHeader header) {
    List<Batch> run = runsByLogId.get(logId);
    if (run == null || header.sequence() != 0 || header.epoch() <= run.getFirst().header().epoch()) {
      return List.of();
    }
    // Some producers leave the maximum unset.
    return run.stream().filter(batch -> batch.header().maxTimestamp() >= header.firstTimestamp()
        || batch.header().maxTimestamp() < batch.header().firstTimestamp()).map(Batch::baseOffset).toList();
  }

  void addBatch(long logId, ProducerHeader header, SessionResponse.Appended appended) {
    ProducerHeader earliest = earliestUnacknowledgedByLogId.get(logId);
    if (earliest != null && hasSameEpoch(earliest, header)
        && ProducerTable.isAtOrAfter(header.sequence(), earliest.sequence())) {
      earliestUnacknowledgedByLogId.remove(logId);
    }
    List<Batch> run = runsByLogId.computeIfAbsent(logId, _ -> new ArrayList<>());
    if (!run.isEmpty() && !isSuccessor(header, run.getLast().header())) {
      run.clear();
    } else if (run.size() == ProducerTable.WINDOW_BATCHES) {
      run.removeFirst();
    }
    if (run.isEmpty()) {
      runStartsByLogId.put(logId, header);
      previousMaxTimestampsByLogId.remove(logId);
    }
    if (appended.previousMaxTimestamp() > 0) {
      previousMaxTimestampsByLogId.putIfAbsent(logId, appended.previousMaxTimestamp());
    }
    run.add(new Batch(header, appended.baseOffset()));
  }

  /**
   * A batch before the run went to another connection, and may still be unanswered, however long the run is. A record
   * of it is no newer than the log's bound. A record outside the times of the last batch is either newer than all,
   * which the log accepts by itself, or shows that they are not send times.
   */
  private boolean excludesEarlierBatches(long logId, ProducerHeader last, ProducerHeader header) {
    ProducerHeader runStart = Objects.requireNonNull(runStartsByLogId.get(logId));
    long previousMaxTimestamp =
        Math.max(runStart.firstTimestamp(), previousMaxTimestampsByLogId.getOrDefault(logId, Long.MAX_VALUE));
    long timestamp = header.firstTimestamp();
    return runStart.sequence() == 0 || timestamp > previousMaxTimestamp && timestamp >= last.firstTimestamp()
        && timestamp <= Math.max(last.firstTimestamp(), last.maxTimestamp());
  }

  private static boolean isSuccessor(ProducerHeader header, ProducerHeader previous) {
    return hasSameEpoch(header, previous)
        && header.sequence() == ((previous.sequence() + previous.recordCount()) & Integer.MAX_VALUE);
  }

  static boolean hasSameEpoch(ProducerHeader header, ProducerHeader other) {
    return header.producerId() == other.producerId() && header.epoch() == other.epoch();
  }
}
