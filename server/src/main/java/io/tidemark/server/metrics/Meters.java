package io.tidemark.server.metrics;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * The counters of the replicas on one event loop. Only that loop writes or reads them, so an update is a plain
 * increment, and their number does not grow with the number of logs.
 */
public final class Meters {
  private final LatencyHistogram flushLatency = new LatencyHistogram();
  private final LatencyHistogram commitLatency = new LatencyHistogram();
  private final long[] eventCounts = new long[ReplicaEvent.values().length];
  private final long[] refusalCounts = new long[ErrorCode.values().length];
  private final long[] kafkaRefusalCounts = new long[KafkaRefusal.values().length];
  private final LongAdder relayedBytes = new LongAdder();

  /** Returns the times from a replica's request for a flush to its completion. */
  public LatencyHistogram getFlushLatency() {
    return flushLatency;
  }

  /** Returns the times from a batch's arrival at the leader to its acknowledgement. */
  public LatencyHistogram getCommitLatency() {
    return commitLatency;
  }

  public void countEvent(ReplicaEvent event) {
    eventCounts[event.ordinal()]++;
  }

  /** Records the answer to a batch that arrived {@code elapsedNanos} ago. */
  public void countAppend(Response response, long elapsedNanos) {
    if (response instanceof Failure failure) {
      refusalCounts[failure.code().ordinal()]++;
    } else {
      commitLatency.addDuration(elapsedNanos);
    }
  }

  public void countKafkaRefusal(KafkaRefusal kind) {
    kafkaRefusalCounts[kind.ordinal()]++;
  }

  /** Records entries that another follower forwarded to a replica. Any thread may call this. */
  public void countRelayedBytes(long sizeBytes) {
    relayedBytes.add(sizeBytes);
  }

  public long getRelayedBytes() {
    return relayedBytes.sum();
  }

  public long getKafkaRefusalCount(KafkaRefusal kind) {
    return kafkaRefusalCounts[kind.ordinal()];
  }

  public long getEventCount(ReplicaEvent event) {
    return eventCounts[event.ordinal()];
  }

  public long getRefusalCount(ErrorCode code) {
    return refusalCounts[code.ordinal()];
  }

  /** Adds the counts of {@code other} to these. */
  public void addAll(Meters other) {
    flushLatency.addAll(other.flushLatency);
    commitLatency.addAll(other.commitLatency);
    relayedBytes.add(other.getRelayedBytes());
    Arrays.setAll(eventCounts, index -> eventCounts[index] + other.eventCounts[index]);
    Arrays.setAll(kafkaRefusalCounts, index -> kafkaRefusalCounts[index] + other.kafkaRefusalCounts[index]);
    Arrays.setAll(refusalCounts, index -> refusalCounts[index] + other.refusalCounts[index]);
  }
}
