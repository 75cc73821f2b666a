package io.tidemark.protocol.model;

import java.util.List;
import java.util.Optional;

/**
 * What one replica observed of its log from {@code startMillis} to {@code endMillis}.
 *
 * @param leaderId the leader that the replica knew at the end, or 0
 * @param latency present if the replica led and acknowledged a batch
 * @param replicaLags the highest lag of each voter that lacked committed records; absent unless the replica led
 * @param consumerLags the few consumers that were furthest behind at the end
 */
public record HistoryPoint(long startMillis, long endMillis, long term, int leaderId, long recordCount, long byteCount,
    Optional<Latency> latency, Optional<List<ReplicaLag>> replicaLags, List<ConsumerLag> consumerLags) {

  /** The times from the arrival of a batch at the leader to its acknowledgement. */
  public record Latency(long batchCount, long meanMicros, long p99Micros, long maxMicros) {}

  /** {@code lagMillis} is the age of the oldest committed record that the node has not reported as durable. */
  public record ReplicaLag(int nodeId, long lagRecords, long lagMillis) {}

  /** The records from a consumer's checkpoint to the end of the log. */
  public record ConsumerLag(String name, long lagRecords) {}

  /** Returns this point with another end. */
  public HistoryPoint withEndMillis(long newEndMillis) {
    return new HistoryPoint(startMillis, newEndMillis, term, leaderId, recordCount, byteCount, latency, replicaLags,
        consumerLags);
  }
}
